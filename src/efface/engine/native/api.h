/* What Python may call. cffi reads this file too, so it holds plain declarations and no preprocessor lines. */

typedef uint64_t Offset; /* from the start of the arena; 0 is "none" */
typedef struct Arena Arena;
typedef struct Writer Writer;
typedef struct Reader Reader;

enum { MAX_DIM = 4096, PART_ROWS = 33538048, CALIBRATION_DEPTH = 10, FUSION_OFFSET = 60 };
enum { MOST_FLAT_LISTS = 1024, GROUP_LISTS = 32, LIST_BITS = 15 }; /* more lists than that are gathered in groups */
enum { SEARCH_FOR_MERGE = 1, SEARCH_RECORDS = 2, SEARCH_ALL_KINDS = 4 };
enum { SEARCH_RANKED = -1, SEARCH_NO_SLICE = -2 };

/* When a search may stop: at a list whose centroid's cosine with the query is below
   by_kth * (the tenth best score so far) + by_best * (the best centroid's cosine) + constant. */
typedef struct {
    float by_kth, by_best, constant;
    uint32_t mean_rows; /* how many rows this makes a typical search scan */
    uint32_t groups;    /* only the lists of this many nearest groups are considered */
    float least_fit;    /* a new row is a stray if no centroid has this cosine with it */
} Rule;

/* Rows that share one set of centroids. A slice gets another part when one is full, or closed to new topics. */
typedef struct {
    Offset next, rows, lists, runs, keys;
    uint32_t taken; /* rows that are live or await the purge */
    uint32_t live;
    uint32_t on_disk; /* taken rows that have no payload */
    uint32_t vectors; /* entries in the lists */
    uint32_t strays;  /* entries in the last list */
    uint32_t list_count;
    uint32_t capacity, high_water, first_free;
    uint32_t items, key_slots; /* of the table of keys */
    uint32_t has_erased;       /* hidden rows may be those of an erasure, and then count for no score */
    uint64_t live_words;
} Part;

typedef struct {
    uint64_t count;
    Offset runs[];
} Runs;

/* A search's best rows by one measure, best first. */
typedef struct {
    uint32_t count;
    float *scores;
    uint64_t *locators;
    char *hits; /* one line each; empty for a row that is on disk */
    uint64_t hits_bytes;
} Ranking;

typedef struct {
    char *reply, *folder;
    Ranking nearest, matches;
    Ranking estimates; /* candidates by vector that are on disk */
    float window;      /* how far an estimate can be from the cosine */
    uint32_t terms;
    uint64_t rows, words, *rows_by_term;
    uint32_t *counts;
    uint64_t rows_sifted, rows_scanned, rows_rescored; /* since the reader was opened */
} Results;

/* An unfiltered search in a batch. Its vector follows, then its words with a NUL. */
typedef struct {
    char tenant[16];
    uint32_t shard, vector_bytes, words_bytes, k, candidates; /* k is 0 to skip it */
} Plain;

/* codes.c */
float ix_squared_length(const char *vector, uint32_t bytes);

/* cpu.c */
int ix_cpu_level(void);

/* arena.c */
int ix_format(int fd, uint32_t writers, uint32_t readers, uint64_t heap_bytes, uint64_t budget_bytes, uint64_t seed);
Arena *ix_map(int fd);
void ix_unmap(Arena *arena);
int ix_claim(Arena *arena, uint32_t slot);
uint64_t ix_used_bytes(const Arena *arena);
int64_t ix_spare_bytes(const Arena *arena);

/* slices.c */
Writer *ix_open(Arena *arena, uint32_t shard, const char *tenant, const char *folder);
Part *ix_add_part(Writer *writer);
void ix_unpublish(Writer *writer);
void ix_destroy(Writer *writer);
void ix_close_writer(Writer *writer);
void ix_set_thread(Writer *writer, int has_thread);
int ix_reclaim(Writer *writer, uint64_t limit_bytes);
uint64_t ix_retired_bytes(const Writer *writer);
uint64_t ix_held_blocks(const Writer *writer);
uint64_t ix_mark(Writer *writer);
int ix_readers_before(Writer *writer, uint64_t mark);
void ix_revoke(Writer *writer, uint64_t mark);
void ix_revoke_for_good(Writer *writer);

/* rows.c */
Offset ix_add(Writer *writer, Part *part, uint32_t *firsts, uint32_t items, uint32_t rows, uint32_t dim,
              const char *keys, const char *is_artifact, const uint32_t *chunk_counts, const char *tags,
              const uint32_t *tag_counts, const uint64_t *locators, const char *has_vector, const char *vectors,
              const char *words, uint64_t words_bytes, const char *hits, uint64_t hits_bytes);
void ix_show(Writer *writer, Part *part, const uint32_t *firsts, uint32_t count);
uint32_t ix_hide(Writer *writer, Part *part, const char *keys, uint32_t count, uint32_t *firsts);
void ix_count_swap(Writer *writer);
void ix_release(Writer *writer, Part *part, const uint32_t *firsts, uint32_t count);
uint32_t ix_evict(Writer *writer, Part *part, uint32_t from, uint32_t count);
void ix_retire_rows(Writer *writer, Part *part);

/* keys.c */
int ix_holds_any(Writer *writer, Part *part, const char *keys, uint32_t count);
void ix_mark_live(Writer *writer, Part *part, const char *keys, uint32_t count, char *live);

/* filters.c */
uint32_t ix_tagged(Writer *writer, Part *part, const char *tag, char *keys);

/* lists.c */
uint32_t ix_sweep_lists(Writer *writer, Part *part, uint32_t from, uint64_t limit_bytes);
uint32_t ix_transfer(Writer *writer, Part *part, Offset table, uint32_t *done);
void ix_publish_lists(Writer *writer, Part *part, Offset table);
Rule ix_rule(Writer *writer, Offset table);
void ix_set_rule(Writer *writer, Offset table, Rule rule);

/* training.c */
Offset ix_train(Writer *writer, Part *part, uint32_t list_count, uint32_t rows_a_list, uint32_t rounds);

/* rehearsal.c */
uint32_t ix_rehearse(Writer *writer, Part *part, Offset table, uint32_t queries, float *kth, float *cosines,
                     int32_t *group_ranks, uint32_t *homes, uint32_t *sizes);

/* runs.c */
uint32_t ix_run_size(Writer *writer, Offset run);
int ix_run_is_stale(Writer *writer, Part *part, Offset run);
Offset ix_merge_runs(Writer *writer, Part *part, const Offset *runs, uint32_t count);
void ix_publish_runs(Writer *writer, Part *part, const Offset *runs, uint32_t count);
void ix_retire(Writer *writer, Offset block);

/* inspect.c */
void ix_excuse(Writer *writer, Part *part, const uint32_t *firsts, uint32_t count, char *excused);
uint32_t ix_inspect_rows(Writer *writer, Part *part, uint32_t from, uint32_t count, const char *excused, char *keys,
                         uint32_t *key_count);
uint32_t ix_inspect_lists(Writer *writer, Part *part, uint32_t from, uint32_t count, const char *excused, char *seen,
                          uint64_t *proven);
uint32_t ix_inspect_run(Writer *writer, Part *part, Offset run, const char *excused, char *seen, uint64_t *proven);
int ix_retired_before(const Writer *writer, uint64_t mark);
const Runs *ix_runs(Writer *writer, Part *part);

/* search.c */
Reader *ix_reader(Arena *arena, uint32_t slot);
void ix_close_reader(Reader *reader);
void ix_wipe_reader(Reader *reader);
uint32_t ix_unwiped_buffers(const Reader *reader);
Results *ix_results(Reader *reader);
uint64_t ix_generation(Reader *reader, uint32_t shard, const char *tenant);
int64_t ix_search(Reader *reader, uint32_t shard, const char *tenant, const char *vector, uint32_t vector_bytes,
                  const char *words, uint32_t k, uint32_t candidates, const char *tags, uint32_t required,
                  uint32_t labels, uint32_t flags);
const uint64_t *ix_search_plain(Reader *reader, const char *searches, uint32_t count);
