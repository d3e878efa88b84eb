/* A reader's side of a slice's undo log: the words that have changed since a snapshot began. See index/undo.py. */
#include "kernel.h"

INLINE Undo *slot_for(Snapshot *snapshot, int64_t at) {
    size_t last = snapshot->slot_count - 1, slot = (uint64_t)at * 0x9E3779B97F4A7C15 >> 32 & last;
    while (snapshot->slots[slot].at && snapshot->slots[slot].at != at) slot = (slot + 1) & last;
    return snapshot->slots + slot;
}

/* At most a whole log's, so that the reads are safe even after the log was overrun or wiped. */
INLINE size_t undos_since(const Snapshot *snapshot) {
    uint64_t count = LOAD(snapshot->log->count) - snapshot->first;
    return MIN(count, snapshot->size);
}
INLINE Undo nth_undo(const Snapshot *snapshot, size_t n) {
    return snapshot->log->undos[(snapshot->first + n) & (snapshot->size - 1)];
}

/* Keeps the first undo of each word, in a table that is at most half full and no larger than need be. */
static void catch_up(Snapshot *snapshot) {
    size_t count = undos_since(snapshot);
    if (2 * count > snapshot->slot_count || !snapshot->slot_count) {
        for (snapshot->slot_count = 2; snapshot->slot_count < 2 * count;) snapshot->slot_count *= 2;
        memset(snapshot->slots, 0, snapshot->slot_count * sizeof(Undo)), snapshot->known = 0;
    }
    for (; snapshot->known < count; snapshot->known++) {
        Undo undo = nth_undo(snapshot, snapshot->known), *slot = slot_for(snapshot, undo.at);
        if (!slot->at) *slot = undo;
    }
}

/* `now` must have been loaded from the word before this call. */
uint64_t undone(Snapshot *snapshot, const uint64_t *word, uint64_t now) {
    catch_up(snapshot);
    const Undo *slot = slot_for(snapshot, place_in(snapshot->log, word));
    return slot->at ? slot->was : now;
}

/* As `word_then` for each. A few undos are quicker to go through than the words. */
void words_then(Snapshot *snapshot, const uint64_t *words, size_t count, uint64_t *then) {
    memcpy(then, words, 8 * count), __atomic_thread_fence(__ATOMIC_ACQUIRE);
    size_t undos = undos_since(snapshot);
    FOR(i, undos > 4 * count ? count : 0) then[i] = undone(snapshot, words + i, then[i]);
    for (size_t n = undos > 4 * count ? 0 : undos; n--;) {
        Undo undo = nth_undo(snapshot, n);
        uint64_t i = (uint64_t)undo.at - place_in(snapshot->log, words);
        if (i < count) then[i] = undo.was;
    }
}

/* For the writer, before it changes a part's totals. */
void log_totals(UndoLog *log, const Entry *entry) { log_word(log, &entry->live), log_word(log, &entry->words); }
