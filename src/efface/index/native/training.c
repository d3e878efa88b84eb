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

static Sample take_sample(const Writer *writer, const Table *table, uint32_t wanted) {
    uint32_t width = padded(writer->slice->dim), left = 0;
    List *lists = scratch_alloc(table->count * sizeof *lists);
    for (uint32_t i = 0; i < table->count; i++) left += list_length(lists[i] = LOAD(table->lists[i]));
    wanted = MIN(wanted, left);
    Sample sample = {.bytes = (size_t)blocks_for(wanted) * row_lines(width) * LINE};
    sample.blocks = scratch_alloc(sample.bytes);
    for (uint32_t i = 0; i < table->count; i++)
        for (uint32_t index = 0; index < list_length(lists[i]); index++, left--) {
            if (draw((uint64_t)wanted << 32 | left, left) >= wanted - sample.count) continue;
            uint32_t place = draw(sample.count, sample.count + 1);
            copy_row(sample.blocks, place, sample.blocks, sample.count++, width);
            copy_row(at(writer->arena, list_blocks(lists[i])), index, sample.blocks, place, width);
        }
    free(lists);
    return sample;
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
    Sample sample = take_sample(writer, at(writer->arena, part->lists), list_count * rows_a_list);
    size_t sums_bytes = list_count * (width + 1) * sizeof(float);
    float *sums = scratch_alloc(sums_bytes), *sizes = sums + list_count * width;
    uint32_t *homes = scratch_alloc(sample.count * sizeof *homes), next_seed = 0;
    for (uint32_t round = 0; round <= rounds; round++) {
        if (round) {
            assign_rows(table, width, &(Span){sample.blocks, 0, sample.count}, 1, homes);
            memset(sums, 0, sums_bytes);
            for (uint32_t i = 0; i < sample.count; i++) add_row(&sample, i, width, sums + homes[i] * width), sizes[homes[i]]++;
        }
        for (uint32_t list = 0; list < list_count; list++) {
            if (!sizes[list]) add_row(&sample, next_seed++ % sample.count, width, sums + list * width);
            encode_centroid(sums + list * width, width, table_centroids(table, list_count), list);
        }
    }
    scratch_free(homes, sample.count * sizeof *homes);
    scratch_free(sums, sums_bytes);
    scratch_free(sample.blocks, sample.bytes);
    return offset;
}

typedef struct {
    const char *key;
    float scores[CALIBRATION_DEPTH]; /* best first */
    uint32_t *homes;
} Rehearsal;

enum { BLOCKS_AT_ONCE = 32 };

static void rehearse_on(Rehearsal *rehearsal, const Probe *probe, const Row *rows, const Line *blocks, uint32_t count,
                        uint32_t width, uint32_t home) {
    float scores[BLOCKS_AT_ONCE * LANES] __attribute__((aligned(LINE))), *best = rehearsal->scores;
    uint16_t passed[BLOCKS_AT_ONCE];
    scan_rows(blocks, blocks_for(count), width, probe, best[CALIBRATION_DEPTH - 1], scores, passed);
    for (uint32_t block = 0; block < blocks_for(count); block++)
        for (uint32_t mask = passed[block]; mask; mask &= mask - 1) {
            uint32_t lane = __builtin_ctz(mask), index = block * LANES + lane, place = CALIBRATION_DEPTH - 1;
            if (index >= count || scores[index] <= best[place]) continue;
            /* A row's own record is a nearer neighbour than a real query can count on. */
            uint32_t row = blocks[block * row_lines(width)].lane[lane] >> FACTOR_BITS;
            if (!memcmp(rows[row].key, rehearsal->key, DIGEST_BYTES)) continue;
            for (; place && best[place - 1] < scores[index]; place--)
                best[place] = best[place - 1], rehearsal->homes[place] = rehearsal->homes[place - 1];
            best[place] = scores[index], rehearsal->homes[place] = home;
        }
}

/* Searches exhaustively for a sample of the table's own rows. For each it gives the tenth best score, the cosine with
   every centroid and the lists of the ten best rows. Also gives every list's size. Returns the size of the sample. */
uint32_t ix_rehearse(Writer *writer, Part *part, Offset offset, uint32_t queries, float *kth, float *cosines,
                     uint32_t *homes, uint32_t *sizes) {
    Table *table = at(writer->arena, offset);
    uint32_t width = padded(writer->slice->dim);
    Sample sample = take_sample(writer, table, queries);
    Rehearsal *rehearsals = scratch_alloc(sample.count * sizeof *rehearsals);
    Probe *probes = scratch_alloc(sample.count * sizeof *probes);
    float *aligned = scratch_alloc(table->count * sizeof *aligned);
    const Rows *rows = at(writer->arena, LOAD(part->rows));
    for (size_t q = 0; q < sample.count; q++) {
        uint32_t row = sample.blocks[q / LANES * row_lines(width)].lane[q % LANES] >> FACTOR_BITS;
        rehearsals[q] = (Rehearsal){.key = rows_of(rows, rows->capacity)[row].key, .homes = homes + q * CALIBRATION_DEPTH};
        for (size_t i = 0; i < CALIBRATION_DEPTH; i++) rehearsals[q].scores[i] = -1;
        probe_from_row(sample.blocks, q, width, probes + q);
        scan_centroids(table_centroids(table, table->count), table->count, width, probes + q, aligned);
        memcpy(cosines + q * table->count, aligned, table->count * sizeof *aligned);
    }
    for (uint32_t home = 0; home < table->count; home++) {
        List list = LOAD(table->lists[home]);
        rows = at(writer->arena, LOAD(part->rows)); /* after the list, so that it has all of the list's rows */
        const Line *blocks = at(writer->arena, list_blocks(list));
        sizes[home] = list_length(list);
        for (uint32_t done = 0; done < sizes[home]; done += BLOCKS_AT_ONCE * LANES)
            for (size_t q = 0; q < sample.count; q++)
                rehearse_on(rehearsals + q, probes + q, rows_of(rows, rows->capacity),
                            blocks + (size_t)done / LANES * row_lines(width),
                            MIN(sizes[home] - done, BLOCKS_AT_ONCE * LANES), width, home);
    }
    for (size_t q = 0; q < sample.count; q++) kth[q] = rehearsals[q].scores[CALIBRATION_DEPTH - 1];
    scratch_free(aligned, table->count * sizeof *aligned);
    scratch_free(probes, sample.count * sizeof *probes);
    scratch_free(rehearsals, sample.count * sizeof *rehearsals);
    scratch_free(sample.blocks, sample.bytes);
    return sample.count;
}
