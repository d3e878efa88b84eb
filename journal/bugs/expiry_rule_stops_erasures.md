# A lifecycle rule destroyed every snapshot, and erasures waited

**Found by** a tester (a model), with the script `expiry_rule_stops_erasures`.

**How it showed.** The bucket deleted objects after 30 days. No snapshot was left whole, and no new one could be made.

**Cause.** Snapshots reuse old files, their marker is written once, and nothing read the bucket's rules.

**Fix.** Such a place [is given no snapshots](../bucket-settings.md). A rule that comes later gets a warning, and a lost marker is written again.

**Test.** `test_a_place_whose_objects_expire_is_given_no_snapshots`, and `test_a_rule_that_is_added_later_is_shown_and_what_it_has_deleted_is_replaced`.

**Cost.** Five small requests every 30 s for the whole cluster, with those for the reserve.
