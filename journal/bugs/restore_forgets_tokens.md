# A restore forgot the latest tokens and settings

Found by a tester (a model), with the script `restore_forgets_tokens`.

**How it showed.** Tokens and a setting that were acknowledged in the last two seconds before a loss were missing after
the restore.

**Cause.** Only irrevocable commands waited for the bundle. The fault runs' checker excused a token that was issued
after the snapshot.

**Fix.** Every command that a request decides waits for the bundle. Tokens, settings, the signing key and `PUT` of a
tenant fail without it. The others go on while it is away, since they include the cure for that. The checker excuses
nothing.

**Tests.** `test_settings_tenants_and_audit_lines_are_in_the_bundle_when_they_are_acknowledged`,
`test_no_token_is_issued_and_no_setting_acknowledged_while_the_bundle_is_away`, the tests of `test_succession.py` that
restore at every instant, and the checker's `restore_loses_a_token`.

**Cost.** One write to the bundle for each such call. While the bundle is away, no token is issued, and changes of
settings and tenants get 503.
