/* Yields a part's lists in falling order of cosine. Only the first few are usually wanted, so nothing is sorted. */
#include "reader.h"

static void consider(Reader *reader, Route *route, uint32_t count, uint32_t from, uint32_t to) {
    rank_centroids(table_centroids(route->table, count), from, to - from, reader->width, &reader->probe,
                   route->ranks + from);
    if (to == count) route->ranks[count - 1] = NO_RANK;
    route->length += to - from - (to == count);
    for (size_t i = from / LANES; i < to / LANES; i++) route->peaks[i] = highest(route->ranks + i * LANES, LANES);
}

static void consider_groups(Reader *reader, Route *route, uint32_t count, uint32_t wanted, int32_t *ranks) {
    uint32_t groups = groups_of(count), width = reader->width, group = 0;
    size_t lines = GROUP_LISTS / LANES * centroid_lines(width);
    rank_centroids(table_groups(route->table, count, width), 0, groups, width, &reader->probe, ranks);
    for (uint32_t done = 0; done <= wanted; done++) {
        uint32_t next = rank_list(highest(ranks, groups));
        ranks[next] = NO_RANK;
        prefetch(table_centroids(route->table, count) + next * lines, MIN(lines, 48) * LINE);
        if (done) consider(reader, route, count, group * GROUP_LISTS, (group + 1) * GROUP_LISTS);
        group = next;
    }
}

static void advance(Route *route) {
    size_t index = rank_list(route->coming = highest(route->peaks, route->peak_count));
    __builtin_prefetch(route->table->lists + index);
    if (route->coming == NO_RANK) return;
    route->ranks[index] = NO_RANK;
    route->peaks[index / LANES] = highest(route->ranks + index / LANES * LANES, LANES);
}

/* Through the lists of the `wanted` nearest groups, or through all. */
Route plan_route(Reader *reader, const Table *table, uint32_t count, uint32_t wanted) {
    uint32_t groups = groups_of(count);
    Route route = {table, .peak_count = ROUND_UP(count / LANES, LANES)};
    route.ranks = reserve(reader, RANKS, (count + route.peak_count + groups) * sizeof(int32_t));
    route.peaks = route.ranks + count;
    for (size_t i = 0; i < route.peak_count; i++) route.peaks[i] = NO_RANK;
    if (!wanted || wanted >= groups / 2) consider(reader, &route, count, 0, count);
    else consider_groups(reader, &route, count, wanted, route.peaks + route.peak_count);
    advance(&route);
    return route;
}

Stop next_stop(Reader *reader, Route *route) {
    Stop stop = {rank_cosine(route->coming), LOAD(route->table->lists[rank_list(route->coming)])};
    check_pin(reader);
    advance(route);
    return stop;
}
