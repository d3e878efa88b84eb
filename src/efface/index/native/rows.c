/* A row is one chunk. It is added hidden, switched live, hidden again, and at last released for reuse. */
#include "layout.h"

static Row *row_table(const Writer *writer, const Part *part) {
    const Rows *rows = at(writer->arena, part->rows);
    return rows_of(rows, rows->capacity);
}

/* An unpublished table for at least `count` rows. May run beside adds. */
Offset ix_new_rows(Writer *writer, uint32_t count) {
    uint64_t capacity = MIN(PART_ROWS, ROUND_UP(count, 64));
    Offset rows = heap_alloc(writer->heap, sizeof(Rows) + capacity / 8 + capacity * sizeof(Row));
    ((Rows *)at(writer->arena, rows))->capacity = capacity;
    return rows;
}

void ix_move_rows(Writer *writer, Part *part, Offset offset) {
    Rows *rows = at(writer->arena, offset);
    if (rows->capacity <= part->capacity) return ix_retire(writer, offset); /* an add could not wait for it */
    Offset old = part->rows;
    if (old) {
        memcpy(rows->live, ((Rows *)at(writer->arena, old))->live, part->capacity / 8);
        memcpy(rows_of(rows, rows->capacity), row_table(writer, part), part->high_water * sizeof(Row));
    }
    part->capacity = rows->capacity;
    STORE(part->rows, offset);
    ix_retire(writer, old);
}

static void take_rows(Writer *writer, Part *part, uint32_t count, uint32_t *numbers) {
    if (part->taken + count > part->capacity)
        ix_move_rows(writer, part, ix_new_rows(writer, part->taken + count + part->capacity / 2));
    for (uint32_t i = 0; i < count; i++) {
        numbers[i] = part->first_free == NO_ROW ? part->high_water++ : part->first_free;
        if (part->first_free != NO_ROW) part->first_free = row_table(writer, part)[numbers[i]].next;
    }
    part->taken += count;
}

static Offset make_payload(Writer *writer, const float *turned, const char *hit, size_t hit_bytes) {
    uint32_t width = padded(writer->slice->dim), vector_bytes = turned ? fine_bytes(width) : 0;
    Offset payload = heap_alloc(writer->heap, vector_bytes + hit_bytes);
    if (turned) encode_fine(turned, width, at(writer->arena, payload));
    memcpy(at(writer->arena, payload + vector_bytes), hit, hit_bytes);
    return payload;
}

static Offset add(Writer *writer, Part *part, const Batch *batch, uint32_t *firsts) {
    if (batch->dim) STORE(writer->slice->dim, batch->dim);
    uint32_t width = padded(batch->dim), vectors = 0, chunk = 0;
    size_t codes_bytes = (size_t)blocks_for(batch->rows) * row_lines(width) * LINE;
    Line *codes = scratch_alloc(codes_bytes);
    uint32_t *numbers = scratch_alloc(batch->rows * sizeof *numbers);
    take_rows(writer, part, batch->rows, numbers);
    Row *rows = row_table(writer, part);
    const char *hit = batch->hits;
    float turned[MAX_DIM] __attribute__((aligned(LINE)));

    for (uint32_t item = 0; item < batch->items; item++) {
        firsts[item] = numbers[chunk];
        for (uint32_t index = 0; index < batch->chunk_counts[item]; index++, chunk++) {
            bool has_vector = batch->has_vector[chunk];
            Row row = {.locator = batch->locators[chunk]};
            row.flags = ROW_TAKEN | (index ? 0 : ROW_FIRST) | (has_vector ? ROW_VECTOR : 0);
            row.next = index + 1 < batch->chunk_counts[item] ? numbers[chunk + 1] : NO_ROW;
            memcpy(row.key, batch->keys + (size_t)item * DIGEST_BYTES, DIGEST_BYTES);
            if (has_vector) {
                rotate(batch->vectors + (size_t)vectors * batch->dim * sizeof(float), batch->dim, turned);
                encode_row(turned, width, numbers[chunk], codes, vectors++);
            }
            if (batch->hits_bytes) {
                row.hit_bytes = (char *)memchr(hit, '\n', batch->hits + batch->hits_bytes - hit) - hit;
                row.payload = make_payload(writer, has_vector ? turned : NULL, hit, row.hit_bytes);
                hit += row.hit_bytes + 1;
            }
            rows[numbers[chunk]] = row;
        }
    }
    if (!batch->hits_bytes) part->on_disk += batch->rows;
    if (vectors) add_vectors(writer, part, codes, vectors);
    Offset run = index_words(writer, batch, numbers);
    scratch_free(codes, codes_bytes);
    free(numbers);
    return run;
}

/* Takes the fields of a Batch. Gives each item's first row, and returns an unpublished run of the batch's words. */
Offset ix_add(Writer *writer, Part *part, uint32_t *firsts, uint32_t items, uint32_t rows, uint32_t dim,
              const char *keys, const char *is_artifact, const uint32_t *chunk_counts, const char *tags,
              const uint32_t *tag_counts, const uint64_t *locators, const char *has_vector, const char *vectors,
              const char *words, uint64_t words_bytes, const char *hits, uint64_t hits_bytes) {
    Batch batch = {items,    rows,       dim,     keys,  is_artifact, chunk_counts, tags,      tag_counts,
                   locators, has_vector, vectors, words, words_bytes, hits,         hits_bytes};
    return add(writer, part, &batch, firsts);
}

void ix_switch(Writer *writer, Part *part, const uint32_t *firsts, uint32_t count, int live) {
    uint64_t *bits = ((Rows *)at(writer->arena, part->rows))->live;
    const Row *rows = row_table(writer, part);
    for (uint32_t item = 0; item < count; item++)
        for (uint32_t row = firsts[item]; row != NO_ROW; row = rows[row].next) {
            uint64_t mask = 1ull << row % 64;
            STORE(bits[row / 64], live ? bits[row / 64] | mask : bits[row / 64] & ~mask);
            part->live += live ? 1 : -1;
        }
    /* After the bits: whoever reads the new generation and then searches must find the change. */
    __atomic_store_n(&writer->slice->generation, next_epoch(writer->arena), __ATOMIC_SEQ_CST);
}

void ix_count_swap(Writer *writer) { __atomic_add_fetch(&writer->slice->swaps, 1, __ATOMIC_SEQ_CST); }

/* The rows must be in no list or run that a reader can still see. */
void ix_release(Writer *writer, Part *part, const uint32_t *firsts, uint32_t count) {
    Row *rows = row_table(writer, part);
    for (uint32_t item = 0; item < count; item++) {
        if (item + 8 < count) __builtin_prefetch(rows + firsts[item + 8]);
        if (item + 4 < count) __builtin_prefetch((char *)at(writer->arena, rows[firsts[item + 4]].payload) - 1);
        for (uint32_t number = firsts[item]; number != NO_ROW;) {
            Row row = rows[number];
            if (row.payload) heap_free(writer->heap, row.payload);
            else part->on_disk--;
            rows[number] = (Row){.next = part->first_free};
            part->first_free = number, part->taken--;
            number = row.next;
        }
    }
}

/* Drops the payloads of a range of rows, and returns the row to go on from. */
uint32_t ix_evict(Writer *writer, Part *part, uint32_t from, uint32_t count) {
    Row *rows = row_table(writer, part);
    for (; from < part->high_water && count; from++) {
        Offset payload = rows[from].payload;
        if (!payload) continue;
        part->on_disk++, count--;
        STORE(rows[from].payload, 0);
        ix_retire(writer, payload);
    }
    return from;
}
