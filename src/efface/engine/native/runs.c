/* A writer's loops over runs of postings: appending to an open one, sorting it, and rewriting some as one. */
#include "runs.h"

/* A length is exact up to 127, and has five bits above that. */
INLINE uint32_t length_code(uint32_t n) {
    uint32_t shift = 27 - __builtin_clz(n | 128);
    return n < 128 ? n : MIN(255, 64 + 16 * shift + (n >> shift));
}

/* Appends rows to an open run as hidden documents. Each row's words end with the byte 0xFF. */
void append_words(char *arena, Run *run, const char *text, const char *tags, const uint32_t *tag_counts, uint64_t seed,
                  Row *rows, const uint32_t *numbers, uint32_t count, uint32_t *homes, uint32_t place) {
    uint64_t *hashes = hashes_of(arena, run), end = run->postings, d = run->filled;
    for (size_t i = 0; i < count; i++, d++) {
        Row *row = rows + numbers[i];
        size_t start = end, chunk = row->chunk % HAS_VECTOR;
        while ((uint8_t)*text != 0xFF)
            if (*text) hashes[end++] = next_word(&text, seed);
            else text++;
        lengths_of(arena, run)[d] = length_code(row->words = MIN(end - start, UINT16_MAX));
        FOR(tag, chunk ? 0 : *tag_counts++) hashes[end++] = tag_hash(tags, seed), tags += 16;
        uint32_t *postings = postings_of(arena, run), posting = d << 16 | 1 << 8 | lengths_of(arena, run)[d];
        for (text++; start < end; start++) postings[start] = posting;
        rows_of(arena, run)[d] = numbers[i], ties_of(arena, run)[d] = id_of(row) >> 24, homes[numbers[i]] = place << 16 | d;
        set_bit(continuing_of(arena, run), d, chunk > 0), set_bit(hidden_of(arena, run), d, 1);
    }
    __atomic_store_n(&run->postings, end, __ATOMIC_RELEASE), __atomic_store_n(&run->filled, d, __ATOMIC_RELEASE);
}

/* Ends a term whose postings have been written up to `end`. A column takes the place of most if that saves room.
   It is faster to search even at twice their room, so that is enough while there is room to `spare`. */
INLINE void end_term(char *arena, Run *run, uint64_t hash, size_t end, uint32_t *spare) {
    uint32_t *all = postings_of(arena, run), from = run->postings, size = column_size(run), replaced = 0;
    uint32_t least = (*spare >= size ? size / 2 : size) + COLUMN_SAVING;
    for (size_t p = from; end - from > least && p < end; p++) replaced += (all[p] & 0xFF00) < 3 << 8;
    bool has_column = replaced > least;
    if (has_column) {
        Counts column[MAX_DOCS / 64];
        uint32_t holders = end - from;
        memset(column, 0, 4 * size - 4);
        end = from;
        FOR(p, holders) {
            uint64_t posting = all[end] = all[from + p], count = MIN(3, posting >> 8 & 255);
            column[posting >> 22].low |= count % 2 << (posting >> 16) % 64;
            column[posting >> 22].high |= count / 2 << (posting >> 16) % 64;
            end += count == 3;
        }
        memmove(all + from + size, all + from, 4 * (end - from));
        memcpy(mempcpy(all + from, &holders, 4), column, 4 * size - 4);
        end += size, *spare -= size - MIN(size, replaced);
    }
    if (end > from) terms_of(arena, run)[run->terms++] = (Term){hash, (run->postings = end) << 1 | has_column};
}

/* Moves the terms up to the end of the postings, zeroes what follows, and notes there where each bucket begins. */
static void end_run(char *arena, Run *run) {
    char *terms = (char *)terms_of(arena, run);
    size_t spare = 4 * (run->room - run->postings), size = run->terms * sizeof(Term);
    memset((char *)memmove(terms - spare, terms, size) + size, 0, spare);
    run->room = run->postings;
    uint32_t *buckets = buckets_of(arena, run);
    FOR(t, run->terms) buckets[bucket_of(run, terms_of(arena, run)[t].hash) + 1] = t + 1;
    FOR(b, run->terms / BUCKET_TERMS + 1) buckets[b + 1] = MAX(buckets[b], buckets[b + 1]);
}

/* `order` has a hash's first half << 32 | its place for each posting of the open run, sorted. Few are out of order. */
void pack_run(char *arena, Run *packed, const Run *open, uint64_t *order) {
    Run run = *packed;
    const uint64_t *hashes = hashes_of(arena, open);
    uint32_t *from = postings_of(arena, open), *out = postings_of(arena, &run), count = open->postings;
    memcpy(hidden_of(arena, &run), hidden_of(arena, open), 8 * blocks_of(&run));
    memcpy(continuing_of(arena, &run), continuing_of(arena, open), 8 * blocks_of(&run));
    memcpy(rows_of(arena, &run), rows_of(arena, open), 4 * run.documents);
    memcpy(ties_of(arena, &run), ties_of(arena, open), run.documents);
    memcpy(lengths_of(arena, &run), lengths_of(arena, open), run.documents);
    FOR(i, count) {
        uint64_t moving = order[i], place = i;
        for (; place && hashes[(uint32_t)order[place - 1]] > hashes[(uint32_t)moving]; place--)
            order[place] = order[place - 1];
        order[place] = moving;
    }
    for (size_t i = 0; i < count;) {
        uint64_t hash = hashes[(uint32_t)order[i]], end = run.postings;
        for (uint32_t last = UINT32_MAX; i < count && hashes[(uint32_t)order[i]] == hash; i++) {
            bool again = from[(uint32_t)order[i]] >> 16 == last >> 16;
            out[(end += !again) - 1] = last = again ? once_more(last) : from[(uint32_t)order[i]];
        }
        end_term(arena, &run, hash, end, &(uint32_t){0});
    }
    *packed = run, end_run(arena, packed);
}

/* Copies the postings whose documents have a new number. There must be room for one more. */
INLINE uint32_t *copy_postings(uint32_t *out, Postings some, const uint32_t *renumbered) {
    FOR(p, some.count) {
        uint32_t posting = some.from[p], document = renumbered[posting >> 16];
        *out = document << 16 | (uint16_t)posting;
        out += document < MAX_DOCS;
    }
    return out;
}

/* Copies an old run's terms from `place` until a column, and returns the next. A purge takes few postings away, so it
   is faster to pass over theirs as one stretch, and then to move each term's end by those `taken` before it. */
static size_t copy_terms(char *arena, Run *run, const Run *old, size_t place, const uint32_t *restrict renumbered) {
    const Term *terms = terms_of(arena, old);
    uint32_t taken[MAX_DOCS + 1], start = place ? terms[place - 1].end / 2 : 0, size = 0, count = 0, last = place;
    uint32_t *restrict from = postings_of(arena, old) + start, *restrict out = postings_of(arena, run) + run->postings;
    for (; last < old->terms && !(terms[last].end % 2) && terms[last].end / 2 - start < MAX_DOCS; last++)
        size = terms[last].end / 2 - start;
    for (size_t p = 0; p < size; p += LANES) {
        uint32_t *to = out + p - count, any = p + LANES > size ? MAX_DOCS : 0, d;
        if (!any) FOR(i, LANES) any |= d = renumbered[from[p + i] >> 16], to[i] = d << 16 | (from[p + i] & 0xFFFF);
        for (size_t i = p; any >= MAX_DOCS && i < MIN(p + LANES, size); taken[count] = i++, count += d == MAX_DOCS)
            out[i - count] = (d = renumbered[from[i] >> 16]) << 16 | (from[i] & 0xFFFF);
    }
    Term *to = terms_of(arena, run) + run->terms;
    uint32_t first = run->postings, end = first, before = 0;
    for (taken[count] = MAX_DOCS; place < last; place++) {
        uint32_t own = terms[place].end / 2 - start, previous = end;
        while (taken[before] < own) before++;
        if ((end = first + own - before) > previous) *to++ = (Term){terms[place].hash, end << 1};
    }
    return run->postings = end, run->terms = to - terms_of(arena, run), place;
}

/* Writes a term that has a column in each of the runs, unless it is now too rare for one. */
static bool join_columns(char *arena, Run *run, const Run *olds, size_t count, const Postings *of, const uint64_t *gone,
                         const uint32_t *renumbered) {
    uint32_t *first = postings_of(arena, run) + run->postings, size = column_size(run), *out = first + size, at = 0;
    Counts *column = (Counts *)((uint32_t *)memset(first, 0, 4 * size) + 1);
    for (size_t i = 0; i < count; renumbered += olds[i++].documents) {
        FOR(b, blocks_of(olds + i)) {
            uint64_t low = of[i].column[b].low, high = of[i].column[b].high, kept = MIN(64, olds[i].documents - 64 * b);
            for (uint64_t left = *gone++, below; left; left = (left & (left - 1)) >> 1, kept--) {
                below = ~left & (left - 1);
                low = (low & below) | (low >> 1 & ~below), high = (high & below) | (high >> 1 & ~below);
            }
            column[at / 64].low |= low << at % 64, column[at / 64 + 1].low |= low >> 1 >> (63 - at % 64);
            column[at / 64].high |= high << at % 64, column[at / 64 + 1].high |= high >> 1 >> (63 - at % 64);
            *first += __builtin_popcountll(low | high), at += kept;
        }
        out = copy_postings(out, of[i], renumbered);
    }
    bool is_common = *first > out - first - size / 2 + COLUMN_SAVING;
    run->postings += is_common ? out - first : 0;
    return is_common;
}

INLINE uint64_t hash_at(char *arena, const Run *run, size_t t) {
    return t < run->terms ? terms_of(arena, run)[t].hash : UINT64_MAX;
}

/* Makes one run of up to RUNS_A_MERGE, without the documents that are `gone`, for which each has its own blocks. */
void rewrite_runs(char *arena, Run *rewritten, const Run *olds, uint32_t count, const uint64_t *gone, uint32_t spare) {
    Run run = *rewritten;
    uint32_t renumbered[MAX_DOCS], *numbers[RUNS_A_MERGE + 1] = {renumbered}, places[RUNS_A_MERGE] = {0}, next = 0;
    uint64_t heads[RUNS_A_MERGE];
    for (size_t i = 0, block = 0; i < count; block += blocks_of(olds + i++)) {
        numbers[i + 1] = numbers[i] + olds[i].documents;
        heads[i] = hash_at(arena, olds + i, 0);
        FOR(d, olds[i].documents) {
            if ((numbers[i][d] = bit_at(gone + block, d) ? MAX_DOCS : next) == MAX_DOCS) continue;
            set_bit(continuing_of(arena, &run), next, bit_at(continuing_of(arena, olds + i), d));
            lengths_of(arena, &run)[next] = lengths_of(arena, olds + i)[d];
            ties_of(arena, &run)[next] = ties_of(arena, olds + i)[d];
            rows_of(arena, &run)[next++] = rows_of(arena, olds + i)[d];
        }
    }
    for (uint32_t *all = postings_of(arena, &run);;) {
        if (count == 1) *heads = hash_at(arena, olds, *places = copy_terms(arena, &run, olds, *places, renumbered));
        uint64_t hash = UINT64_MAX, columns = 0, held = 0;
        uint32_t *out = all + run.postings;
        Postings of[RUNS_A_MERGE];
        FOR(i, count) hash = MIN(hash, heads[i]);
        if (hash == UINT64_MAX) break;
        FOR(i, count) held |= (heads[i] == hash) << i;
        EACH_BIT(i, 0, held) {
            columns += (of[i] = postings_at(arena, olds + i, places[i]++)).column != 0;
            heads[i] = hash_at(arena, olds + i, places[i]);
        }
        if (columns == count && join_columns(arena, &run, olds, count, of, gone, renumbered)) {
            terms_of(arena, &run)[run.terms++] = (Term){hash, run.postings << 1 | 1};
            continue;
        }
        EACH_BIT(i, 0, held) {
            if (!of[i].column) out = copy_postings(out, of[i], numbers[i]);
            FOR(b, of[i].column ? blocks_of(olds + i) : 0) EACH_BIT(d, b, of[i].column[b].low | of[i].column[b].high) {
                uint32_t times = count_in(of[i].column, d), own = d << 16 | times << 8 | lengths_of(arena, olds + i)[d];
                out = copy_postings(out, (Postings){0, times < 3 ? &own : of[i].from++, 1}, numbers[i]);
            }
        }
        end_term(arena, &run, hash, out - all, &spare);
    }
    *rewritten = run, end_run(arena, rewritten);
}

/* A row's home is the place of its run among the `runs` << 16 | its document. */
void switch_documents(char *arena, const Offset *runs, const uint32_t *homes, const uint32_t *rows, uint32_t count,
                      int is_hidden, UndoLog *log) {
    FOR(i, count) {
        char *bits = arena + runs[homes[rows[i]] >> 16] + (uint16_t)homes[rows[i]] / 8, own = 1 << homes[rows[i]] % 8;
        if (log) log_word(log, bits);
        *bits = is_hidden ? *bits | own : *bits & ~own;
    }
}

/* Counts the documents of no known row, and the postings, bits, terms and values of no document. */
uint32_t check_run(const char *arena, const Run *run, const Known *known, int with_postings) {
    uint32_t wrong = 0, last = 0, checked = 0, size = run->width + 4, *all = postings_of(arena, run);
    FOR(i, run->filled) wrong += !is_known(known, rows_of(arena, run)[i]);
    if (!with_postings) return wrong;
    FOR(t, run->terms + 1) {
        uint32_t end = t < run->terms ? terms_of(arena, run)[t].end : 1, holders = 0;
        FOR(p, end % 2 && last > checked ? MIN(last - checked, run->room) : 0)
            wrong += all[checked + p] >> 16 >= run->filled;
        if (t == run->terms) break;
        const Counts *column = end % 2 ? postings_at(arena, run, t).column : 0;
        FOR(b, column ? blocks_of(run) : 0)
            holders += __builtin_popcountll((column[b].low | column[b].high) << (64 - MIN(64, run->filled - 64 * b)));
        if (end % 2) wrong += !holders || holders != all[last], checked = last + column_size(run);
        wrong += end / 2 <= last, last = end / 2;
    }
    const char *values = arena + run->values_at;
    wrong += last != run->postings, last = 0;
    FOR(i, run->values)
        if (checked = eight(values + i * size + run->width), run->holders) wrong += checked <= last, last = checked;
        else wrong += checked >= run->filled;
    FOR(i, run->holders) wrong += ((const uint16_t *)(values + run->values * size))[i] >= run->filled;
    return wrong + (last != run->holders);
}
