/* A part's vectors, in one appendable list for each centroid.

   A centroid is always the mean of the first rows now in its list, and of nothing else. So taking a row out of its
   list and averaging again leaves no trace of it, and touches no other list. Only its group's centroid must follow. */
#include "layout.h"

static uint32_t width_of(const Writer *writer) { return padded(writer->slice->dim); }
static uint64_t list_bytes(uint32_t count, uint32_t width) {
    return (uint64_t)blocks_for(count) * row_lines(width) * LINE;
}

static Offset new_list(Writer *writer, const Table *table, bool published, uint32_t room) {
    uint64_t bytes = list_bytes(room, width_of(writer));
    if (!groups_of(table->count)) return take_block(writer, bytes);
    return charge(writer, (published ? heap_alloc : heap_alloc_apart)(writer->arena->large_lists, bytes));
}

static void average(Writer *writer, Table *table, uint32_t index) {
    if (index == table->count - 1) return;
    float sum[MAX_DIM];
    List list = table->lists[index];
    sum_rows(at(writer->arena, list_blocks(list)), list_length(list), width_of(writer), sum);
    /* In place: a reader that sees half of the old centroid and half of the new is only routed by their blend. */
    encode_centroid(sum, width_of(writer), table_centroids(table, table->count), index);
    STORE(table_averaged(table, table->count)[index], list_length(list));
    if (groups_of(table->count)) average_group(table, index / GROUP_LISTS, width_of(writer));
}

Offset new_table(Writer *writer, uint32_t count) {
    uint64_t centroid_bytes = (uint64_t)(count + groups_of(count)) / LANES * centroid_lines(width_of(writer)) * LINE;
    Offset table = take_block(writer, table_head_bytes(count) + centroid_bytes);
    ((Table *)at(writer->arena, table))->count = count;
    return table;
}

/* Moves a list to a block with room for `count` rows, unless it has that room. Returns the block that it left. */
static Offset make_room(Writer *writer, Table *table, bool published, uint32_t index, uint32_t count) {
    List list = table->lists[index];
    Offset old = list_blocks(list);
    if (old && heap_size(writer->heap, old) >= list_bytes(count, width_of(writer))) return 0;
    Offset larger = new_list(writer, table, published, count + list_length(list) / 4);
    memcpy(at(writer->arena, larger), at(writer->arena, old), list_bytes(list_length(list), width_of(writer)));
    STORE(table->lists[index], make_list(larger, list_length(list)));
    return old;
}

static uint32_t distribute(Writer *writer, Table *table, bool published, const Span *spans, uint32_t span_count) {
    uint32_t width = width_of(writer), total = 0;
    for (uint32_t i = 0; i < span_count; i++) total += spans[i].to - spans[i].from;
    size_t scratch_bytes = ((size_t)total + table->count) * sizeof(uint32_t);
    uint32_t *homes = scratch_alloc(scratch_bytes), *arriving = homes + total, *home = homes;
    Homes choices = homes_of(table, width);
    if (table->count > 1) assign_rows(&choices, spans, span_count, homes);
    for (uint32_t i = 0; i < total; i++) arriving[homes[i]]++;

    for (const Span *span = spans; span < spans + span_count; span++)
        for (uint32_t index = span->from; index < span->to; index++, home++) {
            uint32_t room = list_length(table->lists[*home]) + arriving[*home];
            Offset old = make_room(writer, table, published, *home, room);
            if (published) retire_after_thread(writer, old);
            else if (old) free_block(writer, old);
            List list = table->lists[*home];
            copy_row(span->blocks, index, at(writer->arena, list_blocks(list)), list_length(list), width);
            STORE(table->lists[*home], ++list);
            uint32_t averaged = table_averaged(table, table->count)[*home];
            if (!--arriving[*home] && list_length(list) > averaged + averaged / 4) average(writer, table, *home);
        }
    scratch_free(homes, scratch_bytes);
    return total;
}

static void count_strays(Writer *writer, Part *part) {
    const Table *table = at(writer->arena, part->lists);
    part->strays = part->lists ? list_length(table->lists[table->count - 1]) : 0;
}

void add_vectors(Writer *writer, Part *part, const Line *blocks, uint32_t count) {
    if (!part->lists) {
        part->list_count = 1;
        STORE(part->lists, new_table(writer, 1));
    }
    part->vectors += distribute(writer, at(writer->arena, part->lists), true, &(Span){blocks, 0, count}, 1);
    count_strays(writer, part);
}

/* Copies to an unpublished table the rows that the part's lists have gained since `done`. May run beside adds. */
uint32_t ix_transfer(Writer *writer, Part *part, Offset offset, uint32_t *done) {
    Table *from = at(writer->arena, part->lists), *table = at(writer->arena, offset);
    Span *spans = scratch_alloc(from->count * sizeof *spans);
    for (uint32_t index = 0; index < from->count; index++) {
        List list = LOAD(from->lists[index]);
        spans[index] = (Span){at(writer->arena, list_blocks(list)), done[index], list_length(list)};
        done[index] = list_length(list);
    }
    uint32_t moved = distribute(writer, table, false, spans, from->count);
    free(spans);
    /* A centroid that attracted nothing still shows the sample that it was trained on. */
    for (uint32_t index = 0; index < table->count; index++)
        if (!table->lists[index]) average(writer, table, index);
    return moved;
}

Rule ix_rule(Writer *writer, Offset table) { return ((Table *)at(writer->arena, table))->rule; }
void ix_set_rule(Writer *writer, Offset table, Rule rule) { ((Table *)at(writer->arena, table))->rule = rule; }

void ix_publish_lists(Writer *writer, Part *part, Offset table) {
    Table *old = at(writer->arena, part->lists);
    part->list_count = table ? ((Table *)at(writer->arena, table))->count : 0;
    STORE(part->lists, table);
    count_strays(writer, part);
    for (uint32_t index = 0; index < old->count; index++) ix_retire(writer, list_blocks(old->lists[index]));
    ix_retire(writer, offset_of(writer->arena, old));
}

static bool is_live(const Rows *rows, const Line *blocks, uint32_t index, uint32_t width) {
    return bit(rows->live, row_in_list(blocks, index, width));
}

/* Replaces a list by a copy without its hidden rows. Returns about how many bytes that touched. */
static uint64_t sweep(Writer *writer, Part *part, uint32_t index) {
    Table *table = at(writer->arena, part->lists);
    const Rows *rows = at(writer->arena, part->rows);
    uint32_t width = width_of(writer), count = list_length(table->lists[index]), kept = 0;
    Offset old = list_blocks(table->lists[index]);
    const Line *from = at(writer->arena, old);
    for (uint32_t i = 0; i < count; i++) kept += is_live(rows, from, i, width);
    if (kept == count) return count * 16;

    Offset fresh = kept ? new_list(writer, table, true, kept) : 0;
    Line *to = at(writer->arena, fresh);
    size_t whole = kept / LANES * LANES;
    memcpy(to, from, list_bytes(whole, width));
    for (uint32_t i = 0, last = count; i < kept; i++) {
        if (!is_live(rows, from, i, width)) {
            while (!is_live(rows, from, --last, width)) continue;
            copy_row(from, last, to, i, width);
        } else if (i >= whole) {
            copy_row(from, i, to, i, width);
        }
    }
    STORE(table->lists[index], make_list(fresh, kept));
    ix_retire(writer, old);
    average(writer, table, index);
    part->vectors -= count - kept;
    return list_bytes(count, width) + 16 * LINE;
}

/* Returns the list to go on from. */
uint32_t ix_sweep_lists(Writer *writer, Part *part, uint32_t from, uint64_t limit_bytes) {
    for (uint64_t touched = 0; from < part->list_count && touched < limit_bytes; from++)
        touched += sweep(writer, part, from);
    count_strays(writer, part);
    return from;
}
