/* Rehearsed searches, which a part's rule is calibrated by. They may run beside adds. */
#include "layout.h"

/* One search for a held-out row, as if its whole item were not in the index. */
typedef struct {
    Probe probe;
    const Writer *writer;
    const Part *part;
    const char *key;
    float scores[CALIBRATION_DEPTH]; /* best first */
    uint32_t *homes;
    float *cosines;
    float least_cosine; /* of a list that is worth scanning */
} Rehearsal;

enum {
    BLOCKS_AT_ONCE = 32,
    PULLED_BY_ONE_ITEM = 4096, /* rows; the centroid of more hardly is */
    PILOTS = 32,
    BEYOND_THE_PILOTS = 3,
};

static const char *key_at(const Writer *writer, const Part *part, const Line *blocks, uint32_t index) {
    uint32_t row = row_in_list(blocks, index, padded(writer->slice->dim));
    return row_of(writer->arena, at(writer->arena, LOAD(part->rows)), row)->key;
}

static bool is_own(const Rehearsal *rehearsal, const Line *blocks, uint32_t index) {
    return !memcmp(key_at(rehearsal->writer, rehearsal->part, blocks, index), rehearsal->key, DIGEST_BYTES);
}

/* Returns whether it met a row of the query's own item. */
static bool rehearse_on(Rehearsal *rehearsal, const Line *blocks, uint32_t count, uint32_t width, uint32_t home) {
    float scores[BLOCKS_AT_ONCE * LANES] __attribute__((aligned(LINE))), *best = rehearsal->scores;
    uint16_t passed[BLOCKS_AT_ONCE];
    bool met_itself = false;
    scan_rows(blocks, blocks_for(count), width, &rehearsal->probe, best[CALIBRATION_DEPTH - 1], scores, passed, blocks);
    for (uint32_t block = 0; block < blocks_for(count); block++)
        for (uint32_t mask = passed[block]; mask; mask &= mask - 1) {
            uint32_t index = block * LANES + __builtin_ctz(mask), place = CALIBRATION_DEPTH - 1;
            if (index >= count || scores[index] <= best[place]) continue;
            if (is_own(rehearsal, blocks, index)) {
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
static float cosine_without(const Rehearsal *rehearsal, const Line *blocks, uint32_t averaged, uint32_t width) {
    float sum[MAX_DIM], product = 0, squares = 0;
    Probe own;
    sum_rows(blocks, averaged, width, sum);
    for (uint32_t index = 0; index < averaged; index++) {
        if (!is_own(rehearsal, blocks, index)) continue;
        probe_from_row(blocks, index, width, &own);
        for (size_t i = 0; i < width; i++) sum[i] -= own.values[i] / 2.0f;
    }
    for (size_t i = 0; i < width; i++) product += sum[i] * rehearsal->probe.values[i], squares += sum[i] * sum[i];
    return squares ? product * rehearsal->probe.scale / sqrtf(squares) : 0;
}

static void rehearse_list(Rehearsal *rehearsals, uint32_t count, const Line *blocks, uint32_t length, uint32_t averaged,
                          uint32_t width, uint32_t home, uint32_t last_home) {
    for (Rehearsal *rehearsal = rehearsals; rehearsal < rehearsals + count; rehearsal++) {
        if (rehearsal->cosines[home] < rehearsal->least_cosine && home < last_home) continue;
        bool met_itself = false;
        for (uint32_t done = 0; done < length; done += BLOCKS_AT_ONCE * LANES)
            met_itself |= rehearse_on(rehearsal, blocks + (size_t)done / LANES * row_lines(width),
                                      MIN(length - done, BLOCKS_AT_ONCE * LANES), width, home);
        if (met_itself && averaged && averaged < PULLED_BY_ONE_ITEM)
            rehearsal->cosines[home] = cosine_without(rehearsal, blocks, averaged, width);
    }
}

static void rehearse(const Writer *writer, const Table *table, Rehearsal *rehearsals, uint32_t count, uint32_t *sizes) {
    for (uint32_t home = 0; home < table->count; home++) {
        uint32_t averaged = LOAD(table_averaged(table, table->count)[home]);
        List list = LOAD(table->lists[home]);
        sizes[home] = list_length(list);
        rehearse_list(rehearsals, count, at(writer->arena, list_blocks(list)), sizes[home], averaged,
                      padded(writer->slice->dim), home, table->count - 1);
    }
}

/* How many lists are as near to the query as the farthest that holds one of its neighbours. */
static uint32_t reach_of(const Rehearsal *rehearsal, uint32_t count) {
    float farthest = 1;
    for (size_t i = 0; i < CALIBRATION_DEPTH; i++)
        if (rehearsal->homes[i] < count - 1) farthest = MIN(farthest, rehearsal->cosines[rehearsal->homes[i]]);
    uint32_t reach = 0;
    for (size_t i = 0; i < count; i++) reach += rehearsal->cosines[i] >= farthest;
    return reach;
}

/* A cosine that at least `reach` lists have, found by halving. */
static float cosine_reaching(const float *cosines, uint32_t count, uint32_t reach) {
    float low = -2;
    for (float step = 2; step > 0.001f; step /= 2) {
        uint32_t within = 0;
        for (size_t i = 0; i < count; i++) within += cosines[i] >= low + step;
        if (within >= reach) low += step;
    }
    return low;
}

/* Searches for a sample of the table's own rows. For each it gives the tenth best score, the cosine with
   every centroid, the rank of every group and the lists of the ten best rows. Also gives every list's size. Returns
   the size of the sample.

   The first few scan everything. The others go several times as far as any of those had to. */
uint32_t ix_rehearse(Writer *writer, Part *part, Offset offset, uint32_t queries, float *kth, float *cosines,
                     int32_t *group_ranks, uint32_t *homes, uint32_t *sizes) {
    Table *table = at(writer->arena, offset);
    uint32_t width = padded(writer->slice->dim), groups = groups_of(table->count);
    Sample sample = take_sample(writer, part, table, queries, HELD_OUT);
    Rehearsal *rehearsals = scratch_alloc(sample.count * sizeof *rehearsals);
    int32_t *ranks = scratch_alloc(table->count * sizeof *ranks);
    for (size_t q = 0; q < sample.count; q++) {
        Rehearsal *rehearsal = rehearsals + q;
        rehearsal->writer = writer, rehearsal->part = part, rehearsal->key = key_at(writer, part, sample.blocks, q);
        rehearsal->least_cosine = -2;
        rehearsal->homes = homes + q * CALIBRATION_DEPTH, rehearsal->cosines = cosines + q * table->count;
        for (size_t i = 0; i < CALIBRATION_DEPTH; i++) rehearsal->scores[i] = -1;
        probe_from_row(sample.blocks, q, width, &rehearsal->probe);
        rank_centroids(table_centroids(table, table->count), 0, table->count, width, &rehearsal->probe, ranks);
        for (size_t i = 0; i < table->count; i++) rehearsal->cosines[i] = rank_cosine(ranks[i]);
        rank_centroids(table_groups(table, table->count, width), 0, groups, width, &rehearsal->probe, ranks);
        memcpy(group_ranks + q * groups, ranks, groups * sizeof *ranks);
    }
    uint32_t pilots = MIN(PILOTS, sample.count), reach = LANES;
    rehearse(writer, table, rehearsals, pilots, sizes);
    for (size_t q = 0; q < pilots; q++) reach = MAX(reach, reach_of(rehearsals + q, table->count));
    for (size_t q = pilots; q < sample.count; q++)
        rehearsals[q].least_cosine = cosine_reaching(rehearsals[q].cosines, table->count, BEYOND_THE_PILOTS * reach);
    rehearse(writer, table, rehearsals + pilots, sample.count - pilots, sizes);
    for (size_t q = 0; q < sample.count; q++) kth[q] = rehearsals[q].scores[CALIBRATION_DEPTH - 1];
    scratch_free(ranks, table->count * sizeof *ranks);
    scratch_free(rehearsals, sample.count * sizeof *rehearsals);
    scratch_free(sample.blocks, sample.bytes);
    return sample.count;
}
