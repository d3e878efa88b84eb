# A move to a place with no room for the log never ended

Found by a tester (a model), with the script `move_to_full_place_hangs`.

**How it showed.** The new disk had room for the keys only. The move stayed `running`, could not be cancelled, and no
erasure completed.

**Cause.** The log was first copied in `switching`, where a failure is only tried again, with the archive frozen.

**Fix.** The log is copied in `copying`, as a tail that does not count yet, so a failure ends the move. The switch adds
only what came since.

**Tests.** `test_a_move_to_a_place_with_no_room_for_the_log_fails_and_holds_up_no_erasure`.

**Cost.** A move that fails leaves a sealed copy of the log, which holds no personal data. A disk that fills between the
copy and the switch still holds erasures until it has room or is abandoned, as it would a moment later.
