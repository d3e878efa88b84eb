/* Finds the list that a row belongs in. Among many, it looks only in the few nearest groups. */
#include "layout.h"

enum { GROUPS_TRIED = 8 };

Homes homes_of(const Table *table, uint32_t width) {
    uint32_t count = table->count;
    const Line *groups = groups_of(count) ? table_groups(table, count, width) : NULL;
    return (Homes){table_centroids(table, count), groups, count, width, table->rule.least_fit};
}

void average_group(Table *table, uint32_t group, uint32_t width) {
    float sum[MAX_DIM];
    sum_group(table_centroids(table, table->count), group, width, sum);
    encode_centroid(sum, width, table_groups(table, table->count, width), group);
}

static int32_t nearest_in_groups(const Homes *homes, const Probe *probe, int32_t *group_ranks) {
    int32_t ranks[GROUPS_TRIED * GROUP_LISTS] __attribute__((aligned(LINE)));
    uint32_t tried[GROUPS_TRIED];
    for (size_t i = 0; i < GROUPS_TRIED; i++) {
        tried[i] = rank_list(highest(group_ranks, groups_of(homes->count)));
        group_ranks[tried[i]] = NO_RANK;
    }
    for (size_t i = 0; i < GROUPS_TRIED; i++)
        rank_centroids(homes->centroids, tried[i] * GROUP_LISTS, GROUP_LISTS, homes->width, probe,
                       ranks + i * GROUP_LISTS);
    return highest(ranks, GROUPS_TRIED * GROUP_LISTS);
}

static void assign_together(const Homes *homes, const Probe *probes, uint32_t probe_count, uint32_t *assigned) {
    _Static_assert((1 << LIST_BITS) / GROUP_LISTS <= MOST_FLAT_LISTS, "there is room for a rank of each group");
    int32_t ranks[ASSIGNED_AT_ONCE * MOST_FLAT_LISTS] __attribute__((aligned(LINE)));
    uint32_t count = homes->groups ? groups_of(homes->count) : homes->count;
    rank_centroids_together(homes->groups ?: homes->centroids, count, homes->width, probes, ranks);
    for (size_t p = 0; p < probe_count; p++) {
        int32_t *own = ranks + p * count;
        int32_t best = homes->groups ? nearest_in_groups(homes, probes + p, own) : highest(own, count);
        assigned[p] = rank_cosine(best) < homes->least_fit ? homes->count - 1 : rank_list(best);
    }
}

void assign_rows(const Homes *homes, const Span *spans, uint32_t span_count, uint32_t *assigned) {
    Probe probes[ASSIGNED_AT_ONCE];
    uint32_t waiting = 0;
    for (size_t p = 0; p < ASSIGNED_AT_ONCE; p++) memset(probes + p, 0, offsetof(Probe, values) + homes->width);
    for (const Span *span = spans; span < spans + span_count; span++)
        for (uint32_t index = span->from; index < span->to; index++) {
            probe_from_row(span->blocks, index, homes->width, probes + waiting++);
            if (waiting < ASSIGNED_AT_ONCE) continue;
            assign_together(homes, probes, waiting, assigned);
            assigned += waiting, waiting = 0;
        }
    if (waiting) assign_together(homes, probes, waiting, assigned);
}
