"""Every limit on a request. Input past one is refused whole, with a 4xx that names it."""

KIB = 1 << 10
MIB = 1 << 20

# One HTTP request
HEAD_BYTES = 32 * KIB
BATCH_BODY_BYTES = 64 * MIB  # calls that carry records, artifacts, job results or targets
BODY_BYTES = 1 * MIB  # all other calls
# Decoded, a value takes tens of bytes and an object hundreds, however short their JSON is.
BODY_COMMAS = 8_000_000
BODY_BRACKETS = 2_000_000  # `[` and `{`

# Names and content
ID_BYTES = 512
PROBE_TENANT = "canaries".ljust(ID_BYTES + 1, ".")  # too long for any client to name
LABEL_BYTES = 128  # an artifact's kind, a recipe
REFERENCE_BYTES = 256
TEXT_BYTES = 64 * KIB
RECORD_TEXT_BYTES = 4 * MIB  # all its chunks; a replica indexes a record in one step
SPARE_CHARS = 2048  # normalising may make an item half as long again, and add so many characters
PHRASE_BYTES = 1 * KIB
META_BYTES = 64 * KIB
ARTIFACT_META_BYTES = 4 * KIB  # a purge reads it for the names of erased people
META_DEPTH = 16
DIMENSIONS = 4096
EXPECTED_CHUNKS = 10**11
VERSION = 2**63 - 1

# Writes
BATCH = 1000  # records, artifacts, jobs or job results a call
WRITTEN_BYTES = 112 * MIB  # a batch of records as it is stored, with each number in `meta` written out
CHUNKS = 4096
SUBJECTS_IN_ALL = 50_000  # that a record gathers, in one write or over many
BATCH_SUBJECTS = 1_000_000  # that the records of one call list
ARTIFACT_SUBJECTS = 256  # that an artifact gathers
KEPT_KEYS = 64  # of an artifact's `meta`
PHRASES = 1000
PARENTS = 10_000
SHARDS = 4096
TOKENS = 10_000  # of one tenant, in force at once
SEEN_BYTES = 128 * KIB

# Reads
HITS = 1000  # k and candidates
QUERY_TEXT_BYTES = 8 * KIB
LABELS = 100  # kinds in a search, recipes in a lease
WEIGHT = 10  # of a rank in a hybrid search
FILTER_FIELDS = 64
FILTER_DOTS = FILTER_FIELDS * META_DEPTH  # each step of a path is hashed
FILTER_RANGES = 8
BOUND_BYTES = 40  # of a range over text; a UUID or a time to the nanosecond fits
LEFT_LISTED = 1000  # near ids, mentions and named artifacts of one target
LISTED_BYTES = 96 * MIB  # all the lists of one preview
GATHERED_BYTES = 120 * MIB  # the candidates that one node sends to another, as JSON
PAGE = 10_000
CURSOR_BYTES = 2 * KIB

# Erasures and jobs
TARGETS = 10_000
CERTIFICATES = 100  # on a page
LEASE_S = 3600
JOB_INPUT_BYTES = 48 * MIB  # of text in one job, and again of vectors
JOB_TOKEN_BYTES = 64 * KIB

# Aliases and requests
ALIASES = 64  # of one subject
REQUEST_SUBJECTS = 16  # each is looked up in every tenant
REQUEST_TENANTS = 10_000  # that are listed by name
REQUEST_MATCHES = 1000  # their erasures share one entry of the log

# Legal holds, in one tenant
HOLDS = 1000
HOLDS_LISTED = 50_000  # ids in the `held_by` of all targets of one reply
DEFERRALS = 100_000  # each target counts once for each reference

# Stores outside the cluster
ROW_KEY_LETTERS = 64
GATE_KEYS = 10_000
GATE_SUBJECTS = 1000  # that one call names, over all of its keys
CUSTODIANS = 100
CUSTODIAN_TENANTS = 2000  # that are listed by name
OTHER_COPIES = 100  # that the receipts of one call name
UNSWEPT_TENANTS = 200  # that one receipt for a sweep names
TASKS = 10_000
