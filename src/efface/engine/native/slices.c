/* The writer's side of the directory, and of the pins that say when a retired block may be wiped. */
#include "layout.h"

static Offset *bucket_head(const Writer *writer) {
    const Arena *arena = writer->arena;
    return (Offset *)at(arena, region_start(arena->header, arena->slot)) + writer->bucket;
}

Writer *ix_open(Arena *arena, uint32_t shard, const char *tenant, const char *folder) {
    size_t folder_bytes = strlen(folder) + 1;
    Slice *slice = at(arena, heap_alloc(arena->heap, sizeof *slice + folder_bytes));
    Writer *writer = scratch_alloc(sizeof *writer);
    *writer = (Writer){arena, arena->heap, slice, .bucket = bucket_of(arena->header, shard, tenant)};
    charge(writer, offset_of(arena, slice));
    *slice =
        (Slice){*bucket_head(writer), .shard = shard, .generation = next_epoch(arena), .folder_bytes = folder_bytes};
    memcpy(slice->tenant, tenant, DIGEST_BYTES);
    memcpy(slice->folder, folder, folder_bytes);
    STORE(*bucket_head(writer), offset_of(arena, slice));
    return writer;
}

Part *ix_add_part(Writer *writer) {
    Offset *link = &writer->slice->first_part;
    while (*link) link = &((Part *)at(writer->arena, *link))->next;
    Part *part = at(writer->arena, take_block(writer, sizeof *part));
    part->first_free = NO_ROW;
    STORE(*link, offset_of(writer->arena, part));
    return part;
}

void ix_unpublish(Writer *writer) {
    Offset *link = bucket_head(writer);
    while (*link != offset_of(writer->arena, writer->slice)) link = &((Slice *)at(writer->arena, *link))->next;
    STORE(*link, writer->slice->next);
}

/* Frees what is left of a slice that no reader can see, and whose rows, lists and runs have been emptied. */
void ix_destroy(Writer *writer) {
    ix_reclaim(writer, UINT64_MAX);
    for (Offset next = writer->slice->first_part; next;) {
        Part part = *(Part *)at(writer->arena, next);
        Offset blocks[] = {part.lists, part.runs, next};
        for (size_t i = 0; i < sizeof blocks / sizeof *blocks; i++)
            if (blocks[i]) free_block(writer, blocks[i]);
        next = part.next;
    }
    free_block(writer, offset_of(writer->arena, writer->slice));
}

void ix_close_writer(Writer *writer) {
    free(writer->retired.blocks), free(writer->held.blocks);
    free(writer);
}

static void push(Queue *queue, Offset block) {
    if (queue->to == queue->room) {
        uint64_t count = queue->to - queue->from, room = 2 * count + 8;
        Retired *larger = scratch_alloc(room * sizeof *larger);
        if (count) memcpy(larger, queue->blocks + queue->from, count * sizeof *larger);
        free(queue->blocks);
        *queue = (Queue){larger, 0, count, room};
    }
    queue->blocks[queue->to++] = (Retired){block, 0};
}

/* Call it after the block has been unlinked. */
void ix_retire(Writer *writer, Offset block) {
    if (!block) return;
    push(&writer->retired, block);
    writer->retired_bytes += heap_size(writer->heap, block);
}

void retire_after_thread(Writer *writer, Offset block) {
    if (block && writer->has_thread) push(&writer->held, block);
    else ix_retire(writer, block);
}

/* Says whether a thread is reading the slice. Everything else can be wiped meanwhile, as a long training needs. */
void ix_set_thread(Writer *writer, int has_thread) {
    writer->has_thread = has_thread;
    for (Queue *held = &writer->held; !has_thread && held->from < held->to;)
        ix_retire(writer, held->blocks[held->from++].block);
}

uint64_t ix_retired_bytes(const Writer *writer) { return writer->retired_bytes; }

uint64_t ix_held_blocks(const Writer *writer) { return LOAD(writer->held_blocks); }

/* A reader whose pin has this epoch or a later one sees everything that the writer has done so far. */
uint64_t ix_mark(Writer *writer) {
    uint64_t mark = next_epoch(writer->arena);
    for (uint64_t i = writer->retired.to; i > writer->retired.from && !writer->retired.blocks[i - 1].epoch; i--)
        writer->retired.blocks[i - 1].epoch = mark;
    return mark;
}

static uint64_t pinned_epoch(const Writer *writer, uint64_t pin) {
    return pin && pin % (1 << BUCKET_BITS) == writer->bucket ? pin >> BUCKET_BITS : UINT64_MAX;
}

static uint64_t oldest_reader(const Writer *writer) {
    Header *header = writer->arena->header;
    uint64_t oldest = UINT64_MAX;
    for (uint32_t slot = 0; slot < header->readers; slot++) {
        uint64_t epoch = pinned_epoch(writer, __atomic_load_n(&header->pins[slot].value, __ATOMIC_SEQ_CST));
        oldest = MIN(oldest, epoch);
    }
    return oldest;
}

int ix_readers_before(Writer *writer, uint64_t mark) { return oldest_reader(writer) < mark; }

/* Makes readers from before the mark start again, whenever they next run. A pin with an older epoch can still appear
   afterwards, but its reader has not read anything yet. */
void ix_revoke(Writer *writer, uint64_t mark) {
    writer->unseen_until = mark;
    Header *header = writer->arena->header;
    for (uint32_t slot = 0; slot < header->readers; slot++) {
        uint64_t pin = __atomic_load_n(&header->pins[slot].value, __ATOMIC_SEQ_CST);
        if (pinned_epoch(writer, pin) < mark)
            __atomic_compare_exchange_n(&header->pins[slot].value, &pin, 0, false, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST);
    }
}

/* Cuts off every reader of an unpublished slice, so that whatever is retired from now on can be wiped at once. */
void ix_revoke_for_good(Writer *writer) {
    ix_revoke(writer, ix_mark(writer));
    writer->unseen_until = UINT64_MAX;
}

/* Wipes retired blocks that no reader can see. Returns whether it stopped only for the limit. */
int ix_reclaim(Writer *writer, uint64_t limit_bytes) {
    if (writer->retired.from == writer->retired.to) return false;
    ix_mark(writer);
    uint64_t oldest = oldest_reader(writer), freed = 0;
    oldest = MAX(oldest, writer->unseen_until);
    for (Queue *queue = &writer->retired; queue->from < queue->to && queue->blocks[queue->from].epoch <= oldest;) {
        if (freed >= limit_bytes) return true;
        Offset block = queue->blocks[queue->from++].block;
        uint64_t bytes = heap_size(writer->heap, block);
        free_block(writer, block);
        writer->retired_bytes -= bytes;
        freed += bytes + 16 * LINE; /* a small block costs about this much in cache misses */
    }
    return false;
}
