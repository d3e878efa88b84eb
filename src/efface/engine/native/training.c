/* Spherical k-means over a sample of a part's codes. It may run beside adds. */
#include "layout.h"

static uint32_t draw(uint64_t counter, uint32_t below) {
    return (hash_bytes((char *)&counter, sizeof counter, 1) >> 32) * below >> 32;
}

/* Of about `wanted` rows. */
Sample take_sample(const Writer *writer, const Part *part, const Table *table, uint32_t wanted, Share share) {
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
        const Row *row = row_of(writer->arena, rows, row_in_list(blocks, place - passed, width));
        bool held_out = hash_bytes(row->key, DIGEST_BYTES, 2) >> 62 == 0;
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

/* Moves each centroid to the mean of the rows assigned to it. One that has none starts again from a row. */
static void move_centroids(const Sample *sample, const uint32_t *assigned, Line *centroids, uint32_t count,
                           uint32_t width, uint32_t *next_seed) {
    size_t sums_bytes = (size_t)count * (width + 1) * sizeof(float);
    float *sums = scratch_alloc(sums_bytes), *sizes = sums + (size_t)count * width;
    for (uint32_t i = 0; i < sample->count; i++)
        if (assigned[i] < count) add_row(sample, i, width, sums + (size_t)assigned[i] * width), sizes[assigned[i]]++;
    for (size_t list = 0; list < count; list++) {
        if (!sizes[list]) add_row(sample, (*next_seed)++ % sample->count, width, sums + list * width);
        encode_centroid(sums + list * width, width, centroids, list);
    }
    scratch_free(sums, sums_bytes);
}

/* Clusters a part of the sample into the groups, and starts each list from a row of its group. */
static void seed_by_groups(const Sample *sample, Table *table, uint32_t width, uint32_t rounds, uint32_t *assigned) {
    uint32_t count = groups_of(table->count), next_seed = 0;
    Line *groups = table_groups(table, table->count, width);
    Homes homes = {groups, NULL, count, width, -2};
    Sample some = {sample->blocks, .count = MIN(sample->count, 8 * table->count)};
    for (uint32_t round = 0; round <= rounds; round++) {
        move_centroids(&some, assigned, groups, count, width, &next_seed);
        assign_rows(&homes, &(Span){some.blocks, 0, some.count}, 1, assigned);
    }
    uint32_t *seeded = scratch_alloc(count * sizeof *seeded);
    for (uint32_t i = 0; i < some.count; i++) {
        uint32_t group = assigned[i];
        assigned[i] = seeded[group] < GROUP_LISTS ? group * GROUP_LISTS + seeded[group]++ : UINT32_MAX;
    }
    free(seeded);
}

/* Returns an unpublished table of empty lists. `list_count` is 1, or a multiple of LANES, as its groups are. */
Offset ix_train(Writer *writer, Part *part, uint32_t list_count, uint32_t rows_a_list, uint32_t rounds) {
    Offset offset = new_table(writer, list_count);
    if (list_count == 1) return offset;
    Table *table = at(writer->arena, offset);
    uint32_t width = padded(writer->slice->dim), next_seed = 0;
    Homes homes = homes_of(table, width);
    Sample sample = take_sample(writer, part, at(writer->arena, part->lists), list_count * rows_a_list, FOR_TRAINING);
    uint32_t *assigned = scratch_alloc(sample.count * sizeof *assigned);
    memset(assigned, 0xFF, sample.count * sizeof *assigned);
    if (homes.groups) seed_by_groups(&sample, table, width, rounds, assigned);
    for (uint32_t round = 0; round <= rounds; round++) {
        if (round) assign_rows(&homes, &(Span){sample.blocks, 0, sample.count}, 1, assigned);
        move_centroids(&sample, assigned, table_centroids(table, list_count), list_count - 1, width, &next_seed);
        for (uint32_t group = 0; group < groups_of(list_count); group++) average_group(table, group, width);
    }
    scratch_free(assigned, sample.count * sizeof *assigned);
    scratch_free(sample.blocks, sample.bytes);
    return offset;
}
