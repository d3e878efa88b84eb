/* Merges runs. Hidden rows are left out, with the terms that only they held, so a purge is a merge of one run. */
#include "layout.h"

#define DROPPED UINT32_MAX

Run *new_run(Writer *writer, uint32_t documents, uint32_t postings, uint32_t terms) {
    uint32_t postings_at = sizeof(Run) + documents * sizeof(Document);
    uint32_t terms_at = postings_at + (postings + 1) * sizeof(uint32_t); /* one spare, for writing without a branch */
    Run *run = at(writer->arena, take_block(writer, terms_at + (uint64_t)terms * sizeof(Term)));
    *run = (Run){documents, postings, terms, postings_at, terms_at, .words = 0};
    return run;
}

uint32_t ix_run_size(Writer *writer, Offset offset) {
    const Run *run = at(writer->arena, offset);
    return run->postings + run->documents;
}

int ix_run_is_stale(Writer *writer, Part *part, Offset offset) {
    const Run *run = at(writer->arena, offset);
    const Rows *rows = at(writer->arena, part->rows);
    for (uint32_t i = 0; i < run->documents; i++)
        if (!bit(rows->live, run_documents(run)[i].row)) return true;
    return false;
}

typedef struct {
    const Term *term, *last_term;
    const uint32_t *postings, *renumbered;
    uint32_t done;
} Source;

static uint32_t copy_postings(Source *source, uint32_t *to, uint32_t count) {
    uint32_t end = source->term++->end;
    for (uint32_t i = source->done; i < end; i++) {
        uint32_t posting = source->postings[i], document = source->renumbered[posting >> POSTING_SHIFT];
        to[count] = document << POSTING_SHIFT | (posting & POSTING_MASK);
        count += document != DROPPED;
    }
    source->done = end;
    return count;
}

static void merge_terms(Run *run, Source *sources, uint32_t count) {
    uint32_t *postings = run_postings(run), written = 0, terms = 0;
    while (count) {
        uint64_t least = UINT64_MAX;
        for (uint32_t i = 0; i < count; i++) least = MIN(least, sources[i].term->hash);
        uint32_t before = written;
        for (uint32_t i = 0; i < count; i++) {
            if (sources[i].term->hash != least) continue;
            written = copy_postings(sources + i, postings, written);
            if (sources[i].term <= sources[i].last_term) continue;
            memmove(sources + i, sources + i + 1, (--count - i) * sizeof *sources);
            i--;
        }
        if (written > before) run_terms(run)[terms++] = (Term){least, written};
    }
    postings[written] = 0;
    run->postings = written, run->terms = terms;
}

/* Returns an unpublished run, or 0 when no row is left. May run beside adds and hides. */
Offset ix_merge_runs(Writer *writer, Part *part, const Offset *offsets, uint32_t count) {
    uint32_t documents = 0, postings = 0, terms = 0, source_count = 0;
    for (uint32_t i = 0; i < count; i++) {
        const Run *from = at(writer->arena, offsets[i]);
        documents += from->documents, postings += from->postings, terms += from->terms;
    }
    Run *run = new_run(writer, documents, postings, terms);
    const Rows *rows = at(writer->arena, LOAD(part->rows));
    Source *sources = scratch_alloc(count * sizeof *sources + documents * sizeof(uint32_t));
    uint32_t *renumbered = (uint32_t *)(sources + count);
    run->documents = 0;
    for (uint32_t i = 0; i < count; i++) {
        const Run *from = at(writer->arena, offsets[i]);
        if (from->terms)
            sources[source_count++] =
                (Source){run_terms(from), run_terms(from) + from->terms - 1, run_postings(from), renumbered, 0};
        for (const Document *document = run_documents(from); document < run_documents(from) + from->documents;
             document++) {
            bool live = bit(rows->live, document->row);
            *renumbered++ = live ? run->documents : DROPPED;
            if (live) run_documents(run)[run->documents++] = *document, run->words += document->words;
        }
    }
    merge_terms(run, sources, source_count);
    free(sources);
    Offset offset = offset_of(writer->arena, run);
    if (!run->documents) return free_block(writer, offset), 0;
    heap_shrink(writer->heap, offset, run->terms_at + (uint64_t)run->terms * sizeof(Term));
    return offset;
}

void ix_publish_runs(Writer *writer, Part *part, const Offset *offsets, uint32_t count) {
    Runs *runs = at(writer->arena, take_block(writer, sizeof *runs + count * sizeof *offsets));
    runs->count = count;
    memcpy(runs->runs, offsets, count * sizeof *offsets);
    Offset old = part->runs;
    STORE(part->runs, offset_of(writer->arena, runs));
    ix_retire(writer, old);
}
