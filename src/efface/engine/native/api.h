/* The records that Python and the loops both read. cffi reads this file too, so it has no preprocessor lines. */
typedef uint64_t Offset; /* from the start of the arena; 0 is "none" */
typedef uint64_t Lanes;  /* a block's offset << 16 | a bit for each of its 16 lanes that counts */

enum { MAX_DIM = 4096, MAX_LISTS = 32768, MAX_CENTROIDS = 33792, MAX_TERMS = 8192, MAX_DOCS = 65536, POOL = 8192 };
enum { GROUP_LISTS = 32, REHEARSED = 10, HIT_BITS = 20, HAS_VECTOR = 32768, OPEN = 2147483647, OPEN_POSTINGS = 4096 };
enum { ONE = 268435456, STAGED = 4096, WIDEST_NARROW = 192, FOR_MERGE = 1, DESPITE_SWAPS = 2 };

/* `place` is the hit's offset << HIT_BITS | its length, or else the top bit | its locator. Before a hit lie the fine
   vector, if there is one, and the locator. `next` is the item's next row, or its own number in the last. */
typedef struct {
    uint64_t key[2], place;
    uint32_t next;
    uint16_t words, chunk;
} Row;
/* A run is its documents, `room` for its postings (document << 16 | count << 8 | length code), and its sorted terms.
   While `terms` is OPEN, rows are still appended, and there is a hash for each posting, which counts one word. */
typedef struct {
    Offset at;
    uint32_t documents, postings, terms, room;
    uint64_t serial;
} Run;
typedef struct {
    uint32_t row, tie;
} Document; /* the top bit of `row`: it has the tags of the one before */
/* List `count` holds the strays, and has no centroid. The centroids of the `groups` follow those of the lists. */
typedef struct {
    Offset centroids, starts, lanes;
    uint32_t count, groups, blocks, spare;
} Lists;
typedef struct {
    float by_kth, by_best, constant, crowd, kept, scored, ranked;
    uint32_t rows, lists, groups;
} Rule;
typedef struct {
    Offset rows, live;
    uint32_t capacity, dim, bits, runs, loose, on_disk;
    Lists lists;
    Rule rule;
} Part;
/* A part's place in the directory. Its runs and its loose blocks follow the Part at `root`. A search is
   thinned if its filter allows fewer than `many` rows, or if it has none and `thinned` has bit number `kinds`. */
typedef struct {
    Offset next, root;
    uint64_t swaps, generation, counted, live, words, only_live, thinned, many;
} Entry;

/* Of the rule's usual rows and lists: the least share that is scanned, and the share that the first round takes. */
typedef struct {
    float least, first;
    uint32_t rows, any_group;
} Effort;
typedef struct {
    uint32_t sources, vector_bytes, text_bytes, k, depth, deep, flags, kinds;
    Effort efforts[2];
} Request;
/* A filter lets `count` rows pass. Either `few` lists them, or `allowed` has a byte for each of `rows` rows. */
typedef struct {
    Offset entry;
    const uint8_t *allowed;
    const uint32_t *few;
    uint32_t rows, count;
} Source;
/* One part, as a search found it. A row may be returned if its byte in `allowed` shares a bit with `kinds`. */
typedef struct {
    Part part;
    Source source;
    Run *runs;
    uint64_t number, kinds, thinned, only_live, rows, words;
} View;

/* The rows that may still be among the best `depth`. A rank is a score << 32 | what breaks ties on every replica. A row
   is its source << 48 | its offset, and the origin of a match is its run << 16 | its document. */
typedef struct {
    int64_t floor, last, count, depth, ranks[POOL];
    uint64_t rows[POOL], origins[POOL];
} Pool;
typedef struct {
    uint64_t rows, words, count, hashes[MAX_TERMS], holders[MAX_TERMS];
    float scale, bounds[MAX_TERMS]; /* what a score of 1 becomes, and the most that each term can add */
    uint32_t order[MAX_TERMS];      /* rarest first */
} Terms;

/* A reader's working memory. From `asked` on it must be zero at first, and holds what the last search found. */
typedef struct {
    const char *arena;
    const float *signs;
    const uint64_t *pin; /* Offsets that were read from the arena are trusted only while this is still `mine`. */
    int64_t budget;      /* Loops over runs stop once they have done the work of so many postings. */
    uint64_t mine, seed, scanned, rescored;
    Request asked;
    uint64_t staged, seen, swaps, on_disk, documents[STAGED], origins[STAGED], queue[2112];
    int64_t tops[MAX_CENTROIDS];
    int32_t probe_sum, scores[STAGED], ranks[MAX_CENTROIDS], weights[MAX_DOCS], sums[MAX_DOCS];
    uint32_t places[STAGED], route[2112], touched[MAX_DOCS];
    float error, deep_error, probe_scale, turned[MAX_DIM];
    int8_t probe[MAX_DIM]; /* the turned vector in bytes */
    Terms terms;
    Pool candidates, nearest, matches;
} Work;
