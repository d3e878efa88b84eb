/* Verification. It shares no logic with the purge: it reads what is published and counts what no live row explains.

   `excused` has a byte for each row, set for items hidden since the verifier's mark. */
#include "layout.h"

static const Rows *rows_in(const Writer *writer, const Part *part) { return at(writer->arena, part->rows); }

static bool all_zero(const void *memory, size_t bytes) {
    uint8_t any = 0;
    for (size_t i = 0; i < bytes; i++) any |= ((const uint8_t *)memory)[i];
    return !any;
}

/* Excuses every row of the items with these first rows. */
void ix_excuse(Writer *writer, Part *part, const uint32_t *firsts, uint32_t count, char *excused) {
    const Rows *rows = rows_in(writer, part);
    for (uint32_t item = 0; item < count; item++)
        for (uint32_t row = firsts[item]; row < rows->capacity; row = row_of(writer->arena, rows, row)->next)
            excused[row] = true;
}

/* Collects the keys of live rows. Counts other rows that are not blank. */
uint32_t ix_inspect_rows(Writer *writer, Part *part, uint32_t from, uint32_t count, const char *excused, char *keys,
                         uint32_t *key_count) {
    const Rows *rows = rows_in(writer, part);
    uint32_t orphans = 0;
    size_t found = 0;
    for (uint32_t number = from; number < MIN(from + count, rows->capacity); number++) {
        const Row *row = row_of(writer->arena, rows, number);
        if (bit(rows->live, number)) {
            if (!found || memcmp(keys + (found - 1) * DIGEST_BYTES, row->key, DIGEST_BYTES))
                memcpy(keys + found++ * DIGEST_BYTES, row->key, DIGEST_BYTES);
        } else if (!excused[number]) {
            orphans += row->place || row->hit_bytes || row->has_vector || !all_zero(row->key, DIGEST_BYTES);
        }
    }
    *key_count = found;
    return orphans;
}

/* Whether an entry belongs to a row that may have one, and is the first seen for that row. */
static bool explained(const Rows *rows, uint32_t row, const char *excused, char *seen) {
    if (row >= rows->capacity || seen[row]) return false;
    seen[row] = true;
    return bit(rows->live, row) || excused[row];
}

static bool points_along(const Line *centroids, uint32_t index, const float *direction, uint32_t width) {
    Line expected[1 + MAX_DIM / 4];
    encode_centroid(direction, width, expected, 0);
    centroids += (size_t)index / LANES * centroid_lines(width);
    for (uint32_t line = 0; line < centroid_lines(width); line++)
        if (centroids[line].lane[index % LANES] != expected[line].lane[0]) return false;
    return true;
}

static bool group_is_mean(const Table *table, uint32_t group, uint32_t width) {
    float sum[MAX_DIM];
    sum_group(table_centroids(table, table->count), group, width, sum);
    return points_along(table_groups(table, table->count, width), group, sum, width);
}

/* Reads the codes only if the centroid or the tags of its rows differ from those that were last `proven`. */
static bool centroid_is_mean(const Table *table, uint32_t index, const Line *blocks, uint32_t width, uint64_t *proven) {
    uint32_t averaged = table_averaged(table, table->count)[index];
    if (averaged > list_length(table->lists[index])) return false;
    const Line *centroids = table_centroids(table, table->count) + (size_t)index / LANES * centroid_lines(width);
    uint32_t actual[1 + MAX_DIM / 4];
    for (uint32_t line = 0; line < centroid_lines(width); line++) actual[line] = centroids[line].lane[index % LANES];
    uint64_t hash = hash_bytes((const char *)actual, centroid_lines(width) * sizeof *actual, averaged);
    for (uint32_t first = 0; first < averaged; first += LANES)
        hash = hash_bytes((const char *)(blocks + (size_t)first / LANES * row_lines(width)),
                          MIN(LANES, averaged - first) * sizeof(uint32_t), hash);
    if (hash == *proven) return true;

    float sum[MAX_DIM];
    sum_rows(blocks, averaged, width, sum);
    if (!points_along(table_centroids(table, table->count), index, sum, width)) return false;
    *proven = hash;
    return true;
}

/* Counts codes with no row, codes left past the end of a list, and centroids that are not the mean of their rows. */
uint32_t ix_inspect_lists(Writer *writer, Part *part, uint32_t from, uint32_t count, const char *excused, char *seen,
                          uint64_t *proven) {
    const Table *table = at(writer->arena, part->lists);
    uint32_t width = padded(writer->slice->dim), orphans = 0;
    size_t lines = row_lines(width);
    for (uint32_t index = from; index < MIN(from + count, table->count); index++) {
        List list = table->lists[index];
        const Line *blocks = at(writer->arena, list_blocks(list));
        uint32_t length = list_length(list);
        for (uint32_t block = 0; block < blocks_for(length); block++) __builtin_prefetch(blocks + block * lines);
        if (index < table->count - 1) orphans += !centroid_is_mean(table, index, blocks, width, proven + index);
        if (groups_of(table->count) && index % GROUP_LISTS == 0)
            orphans += !group_is_mean(table, index / GROUP_LISTS, width);
        if (!list) continue;
        for (uint32_t i = 0; i < length; i++)
            orphans += !explained(rows_in(writer, part), row_in_list(blocks, i, width), excused, seen);
        uint32_t stray = 0;
        for (size_t line = length / LANES * lines; line < blocks_for(length) * lines; line++)
            for (uint32_t lane = 0; lane < LANES; lane++) stray |= lane >= length % LANES ? blocks[line].lane[lane] : 0;
        size_t used = blocks_for(length) * lines;
        orphans += stray || !all_zero(blocks + used, heap_size(writer->heap, list_blocks(list)) - used * LINE);
    }
    return orphans;
}

/* Counts postings with no document, and terms with no posting. */
static uint32_t inspect_postings(const Run *run) {
    uint32_t orphans = 0, end = 0;
    const uint32_t *postings = run_postings(run);
    for (size_t i = 0; i < run->postings; i++) orphans += postings[i] >> POSTING_SHIFT >= run->documents;
    for (const Term *term = run_terms(run); term < run_terms(run) + run->terms; end = term++->end)
        orphans += term->end <= end;
    return orphans + (end != run->postings);
}

/* Counts documents with no row, and wrong statistics. A run never changes, so its postings are read only if its header
   or documents differ from those that were last `proven`. */
uint32_t ix_inspect_run(Writer *writer, Part *part, Offset offset, const char *excused, char *seen, uint64_t *proven) {
    const Run *run = at(writer->arena, offset);
    uint32_t orphans = 0;
    uint64_t words = 0, hash = hash_bytes((const char *)run, sizeof *run, 0);
    for (const Document *document = run_documents(run); document < run_documents(run) + run->documents; document++) {
        orphans += !explained(rows_in(writer, part), document->row, excused, seen);
        words += document->words;
        hash = hash * 0x9E3779B97F4A7C15 + ((uint64_t)document->words << 32 | document->row);
    }
    orphans += words != run->words;
    if (hash != *proven) orphans += inspect_postings(run);
    *proven = orphans ? 0 : hash;
    return orphans;
}

/* Whether a block that was retired before this mark has yet to be wiped. */
int ix_retired_before(const Writer *writer, uint64_t mark) {
    const Queue *queue = &writer->retired;
    return queue->from < queue->to && queue->blocks[queue->from].epoch - 1 < mark; /* 0: retired since the last mark */
}

const Runs *ix_runs(Writer *writer, Part *part) { return at(writer->arena, part->runs); }
