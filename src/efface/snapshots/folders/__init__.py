"""Makes a snapshot from a lost cluster's data folders, which are only read and never run.

Whatever their ages and order, the snapshot has the highest committed version of each record that is in any of them, or
in the newest snapshot before it, and nothing that the log has erased.
"""
