/* Where the pieces of a run lie: bits for the documents that are hidden and for those that continue an item, the
   documents' rows, the first bytes of their ties, their length codes, `room` for postings, the terms by hash, and where
   each bucket of hashes begins. */
#include "kernel.h"

/* `end` is that of its postings, which begin at the last term's end, << 1 | whether they begin with a column. */
typedef struct __attribute__((packed)) { uint64_t hash; uint32_t end; } Term;
/* A column is how many documents hold a term, then two bits of how often each does. With 3 it has a posting too. */
typedef struct __attribute__((packed, aligned(4))) Counts { uint64_t low, high; } Counts;

#define EACH_BIT(place, block, bits) \
    for (uint64_t left = (bits), place; left && (place = 64 * (block) + __builtin_ctzll(left), true); left &= left - 1)
#define PIECE(type, name, at) INLINE type *name(const char *arena, const Run *run) { return (void *)(at); }

INLINE size_t blocks_of(const Run *run) { return (run->documents + 63) / 64; }
INLINE size_t column_size(const Run *run) { return 1 + 4 * blocks_of(run); }
INLINE size_t bucket_of(const Run *run, uint64_t hash) { return (hash >> 32) * (run->terms / BUCKET_TERMS + 1) >> 32; }
PIECE(uint64_t, hidden_of, arena + run->at)
PIECE(uint64_t, continuing_of, hidden_of(arena, run) + blocks_of(run))
PIECE(uint32_t, rows_of, continuing_of(arena, run) + blocks_of(run))
PIECE(uint8_t, ties_of, rows_of(arena, run) + run->documents)
PIECE(uint8_t, lengths_of, ties_of(arena, run) + run->documents)
PIECE(uint32_t, postings_of, (char *)rows_of(arena, run) + (6ull * run->documents + 7) / 8 * 8)
PIECE(Term, terms_of, postings_of(arena, run) + run->room)
PIECE(uint64_t, hashes_of, postings_of(arena, run) + run->room)
PIECE(uint32_t, buckets_of, postings_of(arena, run) + run->room + 3 * (size_t)run->terms)
INLINE uint64_t bit_at(const uint64_t *bits, size_t d) { return bits[d / 64] >> d % 64 & 1; }
INLINE void set_bit(uint64_t *bits, size_t d, uint64_t bit) { bits[d / 64] |= bit << d % 64; }
INLINE uint32_t once_more(uint32_t posting) { return posting + ((posting >> 8 & 255) < 255) * 256; }
INLINE uint32_t holders_of(Postings some) { return some.column ? eight((const char *)some.column - 4) : some.count; }
INLINE uint32_t count_in(const Counts *column, size_t d) {
    return (column[d / 64].low >> d % 64 & 1) | (column[d / 64].high >> d % 64 & 1) << 1;
}

/* They lie inside the run, even if a reader finds it wiped or used for something else. */
INLINE Postings postings_at(const char *arena, const Run *run, size_t place) {
    const volatile Term *terms = terms_of(arena, run);
    size_t from = place ? terms[place - 1].end / 2 : 0, end = terms[place].end;
    size_t list = from + end % 2 * column_size(run);
    const uint32_t *all = postings_of(arena, run);
    if (list > end / 2 || end / 2 > run->postings) return (Postings){0, all, 0};
    return (Postings){end % 2 ? (const Counts *)(all + from + 1) : 0, all + list, MIN(end / 2 - list, run->documents)};
}

/* Has no documents once the pin is lost. The postings and values of an open run's `filled` documents are all there. */
INLINE Run run_at(const Reader *reader, Offset at) {
    uint32_t filled = LOAD(((const Run *)(reader->arena + at))->filled);
    Run run = *(const Run *)(reader->arena + at);
    return run.filled = filled, held(reader) ? run : (Run){.terms = OPEN};
}

/* The bits of the documents that are hidden for the view, which may be made in `room`. An undo of an open run's bits
   says nothing of the documents that came after it, so their rows are asked. */
INLINE const uint64_t *hidden_for(const char *arena, const View *view, const Run *run, uint64_t *room) {
    Snapshot *snapshot = view->source.snapshot;
    if (!snapshot && !view->is_copy) return hidden_of(arena, run);
    if (snapshot && run->terms != OPEN) return words_then(snapshot, hidden_of(arena, run), blocks_of(run), room), room;
    memset(room, 0xFF, 8 * blocks_of(run));
    FOR(d, run->filled) room[d / 64] ^= (uint64_t)(kind_of(&view->source, LOAD(rows_of(arena, run)[d])) != 0) << d % 64;
    return room;
}

INLINE uint64_t mix(uint64_t value) {
    unsigned __int128 product = (unsigned __int128)value * 0x9E3779B97F4A7C15;
    return (uint64_t)product ^ (uint64_t)(product >> 64);
}
INLINE uint64_t tag_hash(const char *tag, uint64_t seed) {
    return mix(mix(mix(~seed ^ eight(tag)) ^ eight(tag + 8))) & -2;
}

/* Hashes the word at `*text`, which ends with a zero that seven more bytes follow, and moves past it. */
INLINE uint64_t next_word(const char **text, uint64_t seed) {
    uint64_t some, zeros;
    for (; some = eight(*text), !(zeros = (some - 0x0101010101010101) & ~some & 0x8080808080808080); *text += 8)
        seed = mix(seed ^ some);
    *text += __builtin_ctzll(zeros) / 8 + 1;
    return mix(mix(seed ^ (some & (zeros ^ (zeros - 1))))) & -2;
}

/* Where the stems of the query's word that begins at `first` end. */
INLINE size_t word_end(const Weight *weights, size_t terms, size_t first) {
    while (++first < terms && weights[first].joins) {}
    return first;
}

Postings find_term(Reader *reader, const Run *run, uint64_t hash);
void find_terms(Reader *reader, const Run *run);
size_t pass_filter(Reader *reader, const View *view, const Run *run);
