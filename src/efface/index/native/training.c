/* Spherical k-means over a part's codes, and rehearsed searches to calibrate it by. Both may run beside adds. */
#include "layout.h"

/* An even sample of a table's rows, in a private list and in random order. */
typedef struct {
    Line *blocks;
    size_t bytes;
    uint32_t count;
} Sample;

static uint32_t draw(uint64_t counter, uint32_t below) {
    return (hash_bytes((char *)&counter, sizeof counter, 1) >> 32) * below >> 32;
}

/* A quarter of the items is kept out of k-means, so that it can stand for queries that the centroids have not seen. */
typedef enum { FOR_TRAINING, HELD_OUT, ANY } Share;

static const Row *row_at(const Rows *rows, const Line *blocks, uint32_t index, uint32_t width) {
    return rows_of(rows, rows->capacity) +
           (blocks[(size_t)index / LANES * row_lines(width)].lane[index % LANES] >> FACTOR_BITS);
}

/* Of about `wanted` rows. */
static Sample take_sample(const Writer *writer, const Part *part, const Table *table, uint32_t wanted, Share share) {
    uint32_t width = padded(writer->slice->dim), total = 0;
    List *lists = scratch_alloc(table->count * sizeof *lists);
    for (uint32_t i = 0; i < table->count; i++) total += list_length(lists[i] = LOAD(table->lists[i]));
    const Rows *rows = at(writer->arena, LOAD(part->rows)); /* after the lists, so that it has all their rows */
    uint32_t drawn = MIN(total, share == HELD_OUT ? 4 * wanted : share == FOR_TRAINING ? wanted + wanted / 3 : wanted);
    Sample sample = {.bytes = (size_t)blocks_for(MIN(wanted, total)) * row_lines(width) * LINE};
    sample.blocks = scratch_alloc(sample.bytes);
    for (uint64_t i = 0, list = 0, passed = 0; i < drawn && sample.count < wanted; i++) {
        uint32_t from = i * total / drawn, place = from + draw(i << 32 | total, (i + 1) * total / drawn - from);
        for (; place >= passed + list_length(lists[list]); list++) passed += list_length(lists[list]);
        const Line *blocks = at(writer->arena, list_blocks(lists[list]));
        bool held_out = hash_bytes(row_at(rows, blocks, place - passed, width)->key, DIGEST_BYTES, 2) >> 62 == 0;
        if (share != ANY && held_out != (share == HELD_OUT)) continue;
        uint32_t shuffled = draw(sample.count, sample.count + 1);
        copy_row(sample.blocks, shuffled, sample.blocks, sample.count++, width);
        copy_row(blocks, place - passed, sample.blocks, shuffled, width);
    }
    free(lists);
    if (sample.count || share == ANY) return sample;
    scratch_free(sample.blocks, sample.bytes);
    return take_sample(writer, part, table, wanted, ANY); /* all the rows belong to a few items */
}

static void add_row(const Sample *sample, uint32_t index, uint32_t width, float *restrict sum) {
    Probe probe;
    probe_from_row(sample->blocks, index, width, &probe);
    for (size_t i = 0; i < width; i++) sum[i] += probe.values[i];
}

/* Returns an unpublished table of empty lists. `list_count` is 1, or a multiple of LANES. */
Offset ix_train(Writer *writer, Part *part, uint32_t list_count, uint32_t rows_a_list, uint32_t rounds) {
    Offset offset = new_table(writer, list_count);
    if (list_count == 1) return offset;
    Table *table = at(writer->arena, offset);
    size_t width = padded(writer->slice->dim);
    Sample sample = take_sample(writer, part, at(writer->arena, part->lists), list_count * rows_a_list, FOR_TRAINING);
    size_t sums_bytes = list_count * (width + 1) * sizeof(float);
    float *sums = scratch_alloc(sums_bytes), *sizes = sums + list_count * width;
    uint32_t *homes = scratch_alloc(sample.count * sizeof *homes), next_seed = 0;
    for (uint32_t round = 0; round <= rounds; round++) {
        if (round) {
            assign_rows(table, width, &(Span){sample.blocks, 0, sample.count}, 1, homes);
            memset(sums, 0, sums_bytes);
            for (uint32_t i = 0; i < sample.count; i++)
                add_row(&sample, i, width, sums + homes[i] * width), sizes[homes[i]]++;
        }
        for (uint32_t list = 0; list < list_count - 1; list++) {
            if (!sizes[list]) add_row(&sample, next_seed++ % sample.count, width, sums + list * width);
            encode_centroid(sums + list * width, width, table_centroids(table, list_count), list);
        }
    }
    scratch_free(homes, sample.count * sizeof *homes);
    scratch_free(sums, sums_bytes);
    scratch_free(sample.blocks, sample.bytes);
    return offset;
}

/* One search for a held-out row, as if its whole item were not in the index. */
typedef struct {
    Probe probe;
    const char *key;
    float scores[CALIBRATION_DEPTH]; /* best first */
    uint32_t *homes;
    float *cosines;
} Rehearsal;

enum { BLOCKS_AT_ONCE = 32, PULLED_BY_ONE_ITEM = 1024 /* rows; the centroid of more hardly is */ };

/* Returns whether it met a row of the query's own item. */
static bool rehearse_on(Rehearsal *rehearsal, const Rows *rows, const Line *blocks, uint32_t count, uint32_t width,
                        uint32_t home) {
    float scores[BLOCKS_AT_ONCE * LANES] __attribute__((aligned(LINE))), *best = rehearsal->scores;
    uint16_t passed[BLOCKS_AT_ONCE];
    bool met_itself = false;
    scan_rows(blocks, blocks_for(count), width, &rehearsal->probe, best[CALIBRATION_DEPTH - 1], scores, passed, blocks);
    for (uint32_t block = 0; block < blocks_for(count); block++)
        for (uint32_t mask = passed[block]; mask; mask &= mask - 1) {
            uint32_t index = block * LANES + __builtin_ctz(mask), place = CALIBRATION_DEPTH - 1;
            if (index >= count || scores[index] <= best[place]) continue;
            if (!memcmp(row_at(rows, blocks, index, width)->key, rehearsal->key, DIGEST_BYTES)) {
                met_itself = true;
                continue;
            }
            for (; place && best[place - 1] < scores[index]; place--)
                best[place] = best[place - 1], rehearsal->homes[place] = rehearsal->homes[place - 1];
            best[place] = scores[index], rehearsal->homes[place] = home;
        }
    return met_itself;
}

/* The query's cosine with a list's centroid, had its own item not been averaged in. */
static float cosine_without(const Rehearsal *rehearsal, const Rows *rows, const Line *blocks, uint32_t averaged,
                            uint32_t width) {
    float sum[MAX_DIM], product = 0, squares = 0;
    Probe own;
    sum_rows(blocks, averaged, width, sum);
    for (uint32_t index = 0; index < averaged; index++) {
        if (memcmp(row_at(rows, blocks, index, width)->key, rehearsal->key, DIGEST_BYTES)) continue;
        probe_from_row(blocks, index, width, &own);
        for (size_t i = 0; i < width; i++) sum[i] -= own.values[i] / 2.0f;
    }
    for (size_t i = 0; i < width; i++) product += sum[i] * rehearsal->probe.values[i], squares += sum[i] * sum[i];
    return squares ? product * rehearsal->probe.scale / sqrtf(squares) : 0;
}

static void rehearse_list(Rehearsal *rehearsals, uint32_t count, const Rows *rows, const Line *blocks, uint32_t length,
                          uint32_t averaged, uint32_t width, uint32_t home) {
    for (Rehearsal *rehearsal = rehearsals; rehearsal < rehearsals + count; rehearsal++) {
        bool met_itself = false;
        for (uint32_t done = 0; done < length; done += BLOCKS_AT_ONCE * LANES)
            met_itself |= rehearse_on(rehearsal, rows, blocks + (size_t)done / LANES * row_lines(width),
                                      MIN(length - done, BLOCKS_AT_ONCE * LANES), width, home);
        if (met_itself && averaged && averaged < PULLED_BY_ONE_ITEM)
            rehearsal->cosines[home] = cosine_without(rehearsal, rows, blocks, averaged, width);
    }
}

/* Searches exhaustively for a sample of the table's own rows. For each it gives the tenth best score, the cosine with
   every centroid and the lists of the ten best rows. Also gives every list's size. Returns the size of the sample. */
uint32_t ix_rehearse(Writer *writer, Part *part, Offset offset, uint32_t queries, float *kth, float *cosines,
                     uint32_t *homes, uint32_t *sizes) {
    Table *table = at(writer->arena, offset);
    uint32_t width = padded(writer->slice->dim);
    Sample sample = take_sample(writer, part, table, queries, HELD_OUT);
    Rehearsal *rehearsals = scratch_alloc(sample.count * sizeof *rehearsals);
    float *aligned = scratch_alloc(table->count * sizeof *aligned);
    for (size_t q = 0; q < sample.count; q++) {
        Rehearsal *rehearsal = rehearsals + q;
        rehearsal->key = row_at(at(writer->arena, LOAD(part->rows)), sample.blocks, q, width)->key;
        rehearsal->homes = homes + q * CALIBRATION_DEPTH, rehearsal->cosines = cosines + q * table->count;
        for (size_t i = 0; i < CALIBRATION_DEPTH; i++) rehearsal->scores[i] = -1;
        probe_from_row(sample.blocks, q, width, &rehearsal->probe);
        scan_centroids(table_centroids(table, table->count), table->count, width, &rehearsal->probe, aligned);
        memcpy(rehearsal->cosines, aligned, table->count * sizeof *aligned);
    }
    for (uint32_t home = 0; home < table->count; home++) {
        uint32_t averaged = LOAD(table_averaged(table, table->count)[home]);
        List list = LOAD(table->lists[home]);
        sizes[home] = list_length(list);
        rehearse_list(rehearsals, sample.count, at(writer->arena, LOAD(part->rows)),
                      at(writer->arena, list_blocks(list)), sizes[home], averaged, width, home);
    }
    for (size_t q = 0; q < sample.count; q++) kth[q] = rehearsals[q].scores[CALIBRATION_DEPTH - 1];
    scratch_free(aligned, table->count * sizeof *aligned);
    scratch_free(rehearsals, sample.count * sizeof *rehearsals);
    scratch_free(sample.blocks, sample.bytes);
    return sample.count;
}
