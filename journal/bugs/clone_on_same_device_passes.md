# A volume's clone passed for the original at another path

**Found by** a tester (a model), with the script `clone_on_same_device_passes`.

**How it showed.** The clone was attached in the lost disk's slot. The restore asked for no word, and served a person who had been erased since.

**Cause.** The same inodes on the same device were taken for a renamed folder.

**Fix.** A renamed folder must also be under the same mount point.

**Test.** `test_a_clone_of_the_volume_that_is_mounted_elsewhere_is_no_original`.

**Cost.** The original needs the word too if it is mounted elsewhere, as when a container's volume is given by its path on the host.
