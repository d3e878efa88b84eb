# Where settings live

Each node read its own file. An operator who turned `builtin_workers` off on every machine, and later added a node, got the
settings of day one on that node, and 6 of 24 tenants were given simulated vectors. A restore did the same to a whole
cluster. Editing `stores`, `encrypt` or `tls` on one node gave crash loops that named no setting.

## Options

- **Compare files and refuse a node that differs.** No change could then be rolled out, since the first node to restart
  differs from the rest.
- **Have `cluster add` copy today's values.** It does not know them: the operator's folder is not what was edited.
- **The log holds them (built).** Every process already follows the log, a restore already replays it, and a change needs no
  restart. The cost is one rule for callers: read `env.settings` where it is used, and never keep it.

## What was not obvious

- **Upgraded files may disagree,** exactly in the clusters that had the bug, and "the first to start wins" would spread
  simulated vectors to every tenant, or prune 30 snapshots to 7. So each node that ran before gets one say, and for those two
  settings the safer value wins. Nodes that are added later get none.
- **The log cannot tell a node that its `tls` is wrong,** since it then reaches no peer. So a node copies the fixed settings
  to its data folder, and the supervisor checks them before each boot. It copies the log's values and not its file's: copying
  the file would lock a new node into its own typo. The same file names the folder's node. On an empty folder
  it [asks its peers under the other setting](bugs/wrong_tls_on_empty_folder.md).
- **Places are stored as written.** An absolute path in the log would break a cluster whose folder is moved, as the upgrade
  tests do.
- **A change names the position of the one before,** because a proposal that timed out can be appended after a later one.
