"""The lines in which a store process makes large reads wait. Each patience is below the time-out of its calls."""

from efface.base.admission import Limit

PREVIEWS = Limit("previews and pages of access data", places=8, patience_s=10.0, spare=8)
COUNTS = Limit("counts of records and phrases", places=8, patience_s=2.0)
MATCHES = Limit("matches of privacy requests", places=4, patience_s=4.0)
# An erasure, a hold or a request that has its matches waits for these, so no crowd of the others may hold them up.
LOOK_UPS = Limit("look-ups for erasures and holds", places=32, patience_s=2.0)
