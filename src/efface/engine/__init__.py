"""One tenant's items on one replica: the door, files, index and lineage, their purge and its verification."""
