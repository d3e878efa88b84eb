#include "rows.h"

enum { UNCHANGED, LEAVING, STAYING };

u32 add_row(Table *table, const u8 *key) {
    u32 id = add_key(&table->row_bytes, &table->rows, sizeof(Row), key);
    u64 before = table->row_capacity, now = table->row_capacity = table->rows.pool.capacity;
    if (now != before)
        table->prefixes = resize(&table->row_bytes, table->prefixes, before * sizeof(u16), now * sizeof(u16));
    table->prefixes[id - 1] = key[0] << 8 | key[1];
    return id;
}

void drop_if_unused(Table *table, u32 id) {
    Row *row = row_at(table, id);
    if (!row->kind && !(row->flags & PLACED)) remove_key(&table->rows, sizeof(Row), id);
}

u32 find_head(Table *table, const u8 *key) {
    u32 id = find_key(&table->rows, sizeof(Row), key);
    return id && row_at(table, id)->kind ? id : 0;
}

// Replicas purge at different times, so one may keep an artifact for a rebuild that another has given up.
u64 mark_of(u64 kind, u64 seqno, u8 flags) {
    bool given_up = kind == ARTIFACT && (flags & (PURGED | HAS_JOB)) == PURGED;
    return seqno << 2 | given_up << 1 | !!(flags & (PURGED | HIDDEN));
}

u64 fingerprint_of(const Row *row) {
    u64 weight = 0;
    for (int at = DIGEST / 2; at < DIGEST; at++) weight = weight << 8 | row->key[at];
    return (weight | 1) * mark_of(row->kind, row->seqno, row->flags);
}

Row *next_in_cells(Table *table, Cells *cells, u64 *cell) {
    Slots *apart = table->rows.buckets;
    for (; cells->bucket < (apart ? BUCKETS : 1); cells->bucket++, cells->slot = 0) {
        if (apart && !cells->ranks[cells->bucket]) continue;
        Slots *slots = apart ? &apart[cells->bucket] : &table->rows.whole;
        while (cells->slot < slots->size) {
            u32 at = cells->slot++;
            look_ahead(&table->rows, sizeof(Row), slots, at);
            Row *row = tags_of(slots)[at] ? row_at(table, slots->ids[at]) : NULL;
            if (!row || !row->kind || !cells->ranks[row->key[BUCKET_BYTE]]) continue;
            u64 within = (row->key[BUCKET_BYTE + 1] << 8 | row->key[BUCKET_BYTE + 2]) * cells->each >> 16;
            *cell = (cells->ranks[row->key[BUCKET_BYTE]] - 1) * cells->each + within;
            return row;
        }
    }
    return NULL;
}

// Numbers

static Page *page_at(Table *table, u32 id) { return entry_at(&table->pages.pool, sizeof(Page), id); }
static bool is_numbered(const Row *row) { return row->kind != ARTIFACT && row->number; }

u64 number_of(Table *table, const Row *row) {
    if (!is_numbered(row)) return row->number;
    return page_at(table, row->number >> PAGE_BITS)->key[1] << PAGE_BITS | row->number % PAGE_NUMBERS;
}

const Page *find_page(Table *table, u64 number) {
    static const Page none;
    u64 key[2] = {0, number >> PAGE_BITS};
    u32 page = find_key(&table->pages, sizeof(Page), (u8 *)key);
    return page ? page_at(table, page) : &none;
}

static void count_number(Table *table, const Row *row, int64_t sign) {
    table->numbered += sign, table->dead_numbers += sign * is_dead(row);
    Page *page = page_at(table, row->number >> PAGE_BITS);
    u32 at = row->number % PAGE_NUMBERS;
    if (!page->rows[at] || row_at(table, page->rows[at]) != row) return; // another key has taken the number
    u64 bit = (u64)1 << at;
    page->alive = (page->alive & ~bit) | (sign > 0 && !is_dead(row) ? bit : 0);
    page->dead = (page->dead & ~bit) | (sign > 0 && is_dead(row) ? bit : 0);
}

static void give_number(Table *table, u32 id, u64 number) {
    u64 key[2] = {0, number >> PAGE_BITS};
    u32 page = add_key(&table->link_bytes, &table->pages, sizeof(Page), (u8 *)key);
    if (page >> (32 - PAGE_BITS)) Py_FatalError("a slice has more numbers than a table can name");
    page_at(table, page)->rows[number % PAGE_NUMBERS] = id;
    page_at(table, page)->named_by++;
    row_at(table, id)->number = page << PAGE_BITS | number % PAGE_NUMBERS;
}

static void take_number_back(Table *table, u32 id, u32 held) {
    Page *page = page_at(table, held >> PAGE_BITS);
    if (page->rows[held % PAGE_NUMBERS] == id) page->rows[held % PAGE_NUMBERS] = 0;
    if (!--page->named_by) remove_key(&table->pages, sizeof(Page), held >> PAGE_BITS);
}

// Subjects

static Vector *list_at(Table *table, u32 subjects) {
    return entry_at(&table->lists, sizeof(Vector), subjects & ~SEVERAL);
}

u32 *subjects_of(Table *table, Row *row, u32 *count) {
    *count = row->subjects & SEVERAL ? list_at(table, row->subjects)->length : !!row->subjects;
    return row->subjects & SEVERAL ? ids_of(list_at(table, row->subjects)) : &row->subjects;
}

static bool has_subject(Table *table, Row *row, u32 subject) {
    u32 count, *subjects = subjects_of(table, row, &count);
    while (count--)
        if (subjects[count] == subject) return true;
    return false;
}

static void weed(Table *table, u32 subject) {
    Vector *vector = &subject_at(table, subject)->rows;
    u32 *ids = ids_of(vector), kept = 0;
    for (u32 at = 0; at < vector->length; at++) {
        Row *row = row_at(table, ids[at]);
        if (row->flags & SEEN || !has_subject(table, row, subject)) continue;
        row->flags |= SEEN;
        ids[kept++] = ids[at];
    }
    for (u32 at = 0; at < kept; at++) row_at(table, ids[at])->flags &= ~SEEN;
    set_length(&table->link_bytes, vector, kept);
}

Vector *rows_of_subject(Table *table, const u8 *digest) {
    u32 id = find_key(&table->subjects, sizeof(Subject), digest);
    if (!id) return NULL;
    if (subject_at(table, id)->rows.length != subject_at(table, id)->named_by) weed(table, id);
    return &subject_at(table, id)->rows;
}

// The row stays in the subject's list until half of that is stale, or a subject with many records would cost their
// number squared to remove.
static void leave(Table *table, u32 id) {
    Subject *subject = subject_at(table, id);
    if (!--subject->named_by) {
        set_length(&table->link_bytes, &subject->rows, 0);
        remove_key(&table->subjects, sizeof(Subject), id);
    } else if (subject->rows.length > 2u * subject->named_by) {
        weed(table, id);
    }
}

static void mark_change(Table *table, Row *row, u32 change) {
    u32 count, *subjects = subjects_of(table, row, &count);
    while (count--) subject_at(table, subjects[count])->change = change;
}

static void set_subjects(Table *table, u32 id, const u8 *digests, u64 count) {
    u64 *account = &table->link_bytes;
    Row *row = row_at(table, id), old = *row;
    mark_change(table, &old, LEAVING);
    row->subjects = count > 1 ? SEVERAL | take_entry(account, &table->lists, sizeof(Vector)) : 0;
    for (u64 at = 0; at < count; at++) {
        u32 joined = add_key(account, &table->subjects, sizeof(Subject), digests + at * DIGEST);
        Subject *subject = subject_at(table, joined);
        if (subject->change == UNCHANGED) push(account, &subject->rows, id), subject->named_by++;
        subject->change = STAYING;
        if (count > 1) push(account, list_at(table, row->subjects), joined);
        else row->subjects = joined;
    }
    u32 old_count, *old_subjects = subjects_of(table, &old, &old_count);
    for (u32 at = 0; at < old_count; at++) {
        if (subject_at(table, old_subjects[at])->change != LEAVING) continue;
        subject_at(table, old_subjects[at])->change = UNCHANGED;
        leave(table, old_subjects[at]);
    }
    mark_change(table, row, UNCHANGED);
    if (old.subjects & SEVERAL) {
        set_length(account, list_at(table, old.subjects), 0);
        free_entry(&table->lists, sizeof(Vector), old.subjects & ~SEVERAL);
    }
    table->subject_links += count - old_count;
}

// Heads

static void count_head(Table *table, const Row *row, int64_t sign) {
    table->fingerprints[row->key[BUCKET_BYTE]] += sign * fingerprint_of(row);
    table->heads += sign;
    if (row->kind == SOURCE) table->sources += sign;
    if (is_numbered(row)) count_number(table, row, sign);
    if (is_dead(row) || row->flags & DELETED) return;
    if (row->kind == RECORD) table->records += sign, table->chunks += sign * row->chunks;
    if (row->kind == ARTIFACT) table->artifacts += sign;
}

void enter_head(Table *table, const Head *head) {
    u32 id = add_row(table, head->key);
    Row *row = row_at(table, id);
    if (row->kind) count_head(table, row, -1);
    if (is_numbered(row)) take_number_back(table, id, row->number);
    row->kind = head->kind, row->seqno = head->seqno, row->version = head->version, row->chunks = head->chunks;
    row->flags = (row->flags & PLACED) | head->flags;
    row->number = head->kind == ARTIFACT ? head->number : 0;
    if (head->kind != ARTIFACT && head->number) give_number(table, id, head->number);
    set_subjects(table, id, head->subjects, head->subject_count);
    count_head(table, row, 1);
    if (head->seqno > table->last_seqno) table->last_seqno = head->seqno;
}

void remove_head(Table *table, u32 id) {
    Row *row = row_at(table, id);
    count_head(table, row, -1);
    if (is_numbered(row)) take_number_back(table, id, row->number);
    set_subjects(table, id, NULL, 0);
    row->kind = 0, row->number = 0, row->flags &= PLACED;
    drop_if_unused(table, id);
}

void hide(Table *table, Row *row) {
    count_head(table, row, -1);
    row->flags |= HIDDEN;
    count_head(table, row, 1);
}

void free_table(Table *table) {
    for (u32 id = 1; id <= table->subjects.pool.end; id++)
        set_length(&table->link_bytes, &subject_at(table, id)->rows, 0);
    for (u32 id = 1; id <= table->lists.end; id++) set_length(&table->link_bytes, list_at(table, id), 0);
    PyMem_Free(table->lists.entries);
    PyMem_Free(table->prefixes);
    free_keyed(&table->rows), free_keyed(&table->pages), free_keyed(&table->subjects);
}
