// The Python type `Table`. table.pyi says what each method does.
//
// It is an extension type, and no cffi library, because single heads are asked for in tight loops: a call through cffi
// gives up the GIL, which a busy thread then keeps for up to 5 ms.
#include "values.h"

// Heads

static Py_ssize_t length(Table *table) { return table->heads; }
static int contains(Table *table, PyObject *key) { return head_by(table, key) ? 1 : PyErr_Occurred() ? -1 : 0; }

static PyObject *subscript(Table *table, PyObject *key) {
    u32 id = head_by(table, key);
    return id ? head_of(table, id, key) : unknown_key();
}

static PyObject *get(Table *table, PyObject *key) {
    u32 id = head_by(table, key);
    return id ? head_of(table, id, key) : none_unless_failed();
}

static PyObject *look_up(Table *table, PyObject *bytes) {
    u64 count;
    const u8 *keys = packed(bytes, DIGEST, &count);
    PyObject *found = keys ? PyBytes_FromStringAndSize(NULL, count * sizeof(u64[3])) : NULL;
    for (u64 at = 0; found && at < count; at++) {
        if (at + 16 < count) expect_slot(&table->rows, keys + (at + 16) * DIGEST);
        if (at + 8 < count) expect_entry(&table->rows, sizeof(Row), keys + (at + 8) * DIGEST);
        u32 id = find_head(table, keys + at * DIGEST);
        Row *row = id ? row_at(table, id) : &(Row){0};
        u64 fields[3] = {row->version, number_of(table, row), is_dead(row)};
        memcpy(PyBytes_AsString(found) + at * sizeof fields, fields, sizeof fields);
    }
    return found;
}

static PyObject *iterate(Table *table) {
    PyObject *keys = PyList_New(0);
    for (u32 id = 1; keys && id <= table->rows.pool.end; id++)
        if (row_at(table, id)->kind) keys = with_key(keys, row_at(table, id));
    PyObject *iterator = keys ? PyObject_GetIter(keys) : NULL;
    Py_DecRef(keys);
    return iterator;
}

static bool set_job(Table *table, PyObject *key, PyObject *job) {
    if (job && PyUnicode_Compare(job, usual_job))
        return !PyErr_Occurred() && (table->jobs || (table->jobs = PyDict_New())) &&
               !PyDict_SetItem(table->jobs, key, job);
    return !table->jobs || !PyDict_GetItem(table->jobs, key) || !PyDict_DelItem(table->jobs, key);
}

static PyObject *enter(Table *table, PyObject *object) {
    PyObject *fields[FIELDS] = {0};
    Head head;
    if (read_head(object, fields, &head) && set_job(table, fields[KEY], head.flags & HAS_JOB ? fields[JOB] : NULL))
        enter_head(table, &head);
    release(fields);
    return none_unless_failed();
}

static PyObject *remove_by_key(Table *table, PyObject *key) {
    u32 id = head_by(table, key);
    if (!id) return unknown_key();
    if (set_job(table, key, NULL)) remove_head(table, id);
    return none_unless_failed();
}

static PyObject *hide_keys(Table *table, PyObject *bytes) {
    u64 count;
    const u8 *keys = packed(bytes, DIGEST, &count);
    PyObject *numbers = keys ? PyBytes_FromStringAndSize(NULL, count * sizeof(u64)) : NULL;
    for (u64 at = 0; numbers && at < count; at++) {
        u32 id = find_head(table, keys + at * DIGEST);
        if (!id) return Py_DecRef(numbers), unknown_key();
        Row *row = row_at(table, id);
        hide(table, row);
        u64 number = row->kind == ARTIFACT ? 0 : number_of(table, row);
        memcpy(PyBytes_AsString(numbers) + at * sizeof number, &number, sizeof number);
    }
    return numbers;
}

// Ways to heads

static PyObject *covered(Table *table, PyObject *const *args, Py_ssize_t given) {
    u64 count, dead_too;
    const u8 *targets = takes(given, 2) && whole(args[1], 1, &dead_too) ? packed(args[0], DIGEST, &count) : NULL;
    PyObject *keys = targets ? PyList_New(0) : NULL;
    for (u64 at = 0; keys && at < count; at++) {
        Vector *rows = rows_of_subject(table, targets + at * DIGEST);
        u32 own = rows ? 0 : find_head(table, targets + at * DIGEST), *ids = rows ? ids_of(rows) : &own;
        for (u32 left = rows ? rows->length : !!own; keys && left; left--, ids++)
            if (dead_too || !is_dead(row_at(table, *ids))) keys = with_key(keys, row_at(table, *ids));
    }
    return keys;
}

static u64 number_at(const u8 *numbers, u64 at) {
    u64 number;
    memcpy(&number, numbers + at * sizeof number, sizeof number);
    return number;
}

static PyObject *living_keys(Table *table, PyObject *bytes) {
    u64 count;
    const u8 *numbers = packed(bytes, sizeof(u64), &count);
    PyObject *keys = numbers ? PyList_New(0) : NULL;
    for (u64 at = 0; keys && at < count; at++) {
        u64 number = number_at(numbers, at), low = number % PAGE_NUMBERS;
        const Page *page = find_page(table, number);
        if (page->alive >> low & 1) keys = with_key(keys, row_at(table, page->rows[low]));
    }
    return keys;
}

static PyObject *tally(Table *table, PyObject *bytes) {
    u64 count;
    const u8 *numbers = packed(bytes, sizeof(u64), &count);
    if (!numbers) return NULL;
    unsigned long long alive = 0, dead = 0;
    const Page *page = NULL;
    for (u64 at = 0; at < count; at++) {
        u64 number = number_at(numbers, at), low = number % PAGE_NUMBERS;
        if (!page || page->key[1] != number >> PAGE_BITS || !page->named_by) page = find_page(table, number);
        alive += page->alive >> low & 1, dead += page->dead >> low & 1;
    }
    return Py_BuildValue("KK", alive, dead);
}

static PyObject *records_between(Table *table, PyObject *const *args, Py_ssize_t given) {
    enum { STRIDE = 64 };
    u64 first, end;
    if (!takes(given, 2) || !whole(args[0], 1 << 16, &first) || !whole(args[1], 1 << 16, &end)) return NULL;
    PyObject *keys = PyList_New(0);
    u16 low = first, span = end - first - 1;
    for (u32 start = 0, rows = first < end ? table->rows.pool.end : 0; start < rows; start += STRIDE) {
        const u16 *prefixes = table->prefixes + start;
        u16 count = rows - start < STRIDE ? rows - start : STRIDE, hits = 0;
        for (int at = 0; at < count; at++) hits += (u16)(prefixes[at] - low) <= span; // vectorised
        for (int at = 0; keys && hits && at < count; at++)
            if ((u16)(prefixes[at] - low) <= span && row_at(table, start + at + 1)->kind == RECORD)
                keys = with_key(keys, row_at(table, start + at + 1));
    }
    return keys;
}

// Comparison

static PyObject *holds(Table *table, PyObject *object) {
    PyObject *fields[FIELDS] = {0};
    Head head;
    u32 id = read_head(object, fields, &head) ? find_head(table, head.key) : 0;
    release(fields);
    if (PyErr_Occurred()) return NULL;
    Row *row = id ? row_at(table, id) : NULL;
    return PyBool_FromLong(row &&
                           mark_of(row->kind, row->seqno, row->flags) == mark_of(head.kind, head.seqno, head.flags));
}

static bool read_cells(PyObject *buckets, u64 each, Cells *cells) {
    u64 count;
    const u8 *numbers = packed(buckets, 1, &count);
    if (!numbers) return false;
    *cells = (Cells){.each = each, .count = count * each};
    for (u64 at = 0; at < count; at++) {
        if (cells->ranks[numbers[at]]) return fail(PyExc_ValueError, "a bucket is named twice");
        cells->ranks[numbers[at]] = at + 1;
    }
    return (each && each <= 1 << 16) || fail(PyExc_ValueError, "a bucket has from 1 to 65,536 cells");
}

static PyObject *cell_prints(Table *table, PyObject *const *args, Py_ssize_t given) {
    Cells cells;
    u64 each, cell, sum;
    if (!takes(given, 2) || !whole(args[1], UINT32_MAX, &each) || !read_cells(args[0], each, &cells)) return NULL;
    PyObject *prints = PyBytes_FromStringAndSize(NULL, cells.count * sizeof sum);
    char *sums = prints ? memset(PyBytes_AsString(prints), 0, cells.count * sizeof sum) : NULL;
    for (Row *row; sums && (row = next_in_cells(table, &cells, &cell));) {
        memcpy(&sum, sums + cell * sizeof sum, sizeof sum);
        sum += fingerprint_of(row);
        memcpy(sums + cell * sizeof sum, &sum, sizeof sum);
    }
    return prints;
}

static PyObject *states(Table *table, PyObject *const *args, Py_ssize_t given) {
    Cells cells;
    u64 buckets, count = 0, cell;
    const u8 *wanted = NULL;
    if (given != 1 && !takes(given, 2)) return NULL;
    if (!packed(args[0], 1, &buckets) || (given == 2 && !(wanted = packed(args[1], buckets ? buckets : 1, &count))) ||
        !read_cells(args[0], wanted ? count : 1, &cells))
        return NULL;
    PyObject *found = PyDict_New();
    for (Row *row; found && (row = next_in_cells(table, &cells, &cell));)
        if (!wanted || wanted[cell]) found = with_mark(found, row);
    return found;
}

static PyObject *fingerprints(Table *table, PyObject *unused) {
    (void)unused;
    return PyBytes_FromStringAndSize((char *)table->fingerprints, sizeof table->fingerprints);
}

// Places

static PyObject *place_of(Table *table, u32 id) {
    if (!id) return none_unless_failed();
    Place place = row_at(table, id)->place;
    return Py_BuildValue("IHHII", place.segment, place.slot, place.slots, place.offset, place.length);
}

static PyObject *place(Table *table, PyObject *key) { return place_of(table, placed_by(table, key)); }

static PyObject *set_place(Table *table, PyObject *const *args, Py_ssize_t given) {
    Place place;
    const u8 *key = takes(given, 2) ? digest(args[0]) : NULL;
    if (!key ||
        !PyArg_Parse(args[1], "(IHHII)", &place.segment, &place.slot, &place.slots, &place.offset, &place.length))
        return NULL;
    PyObject *old = place_of(table, placed_by(table, args[0]));
    if (old) {
        Row *row = row_at(table, add_row(table, key));
        table->places += !(row->flags & PLACED);
        row->place = place, row->flags |= PLACED;
    }
    return old;
}

static PyObject *pop_place(Table *table, PyObject *key) {
    u32 id = placed_by(table, key);
    PyObject *old = place_of(table, id);
    if (old && id) {
        row_at(table, id)->flags &= ~PLACED, table->places--;
        drop_if_unused(table, id);
    }
    return old;
}

// The type

static void dealloc(Table *table) {
    PyObject *type = (PyObject *)table->base.ob_type;
    free_table(table);
    Py_DecRef(table->jobs);
    PyObject_Free(table);
    Py_DecRef(type);
}

#define METHOD(name, function, flags) {name, (PyCFunction)(void (*)(void))function, flags, NULL}
static PyMethodDef methods[] = {
    METHOD("get", get, METH_O),
    METHOD("look_up", look_up, METH_O),
    METHOD("enter", enter, METH_O),
    METHOD("remove", remove_by_key, METH_O),
    METHOD("hide", hide_keys, METH_O),
    METHOD("covered", covered, METH_FASTCALL),
    METHOD("living_keys", living_keys, METH_O),
    METHOD("tally", tally, METH_O),
    METHOD("records_between", records_between, METH_FASTCALL),
    METHOD("holds", holds, METH_O),
    METHOD("cell_prints", cell_prints, METH_FASTCALL),
    METHOD("states", states, METH_FASTCALL),
    METHOD("fingerprints", fingerprints, METH_NOARGS),
    METHOD("place", place, METH_O),
    METHOD("set_place", set_place, METH_FASTCALL),
    METHOD("pop_place", pop_place, METH_O),
    {0},
};

#define TOTAL(name, field) {name, T_ULONGLONG, offsetof(Table, field), READONLY, NULL}
static PyMemberDef members[] = {
    TOTAL("last_seqno", last_seqno),
    TOTAL("records", records),
    TOTAL("chunks", chunks),
    TOTAL("artifacts", artifacts),
    TOTAL("numbered", numbered),
    TOTAL("dead_numbers", dead_numbers),
    TOTAL("sources", sources),
    TOTAL("subject_links", subject_links),
    TOTAL("places", places),
    TOTAL("row_capacity", row_capacity),
    TOTAL("row_bytes", row_bytes),
    TOTAL("link_bytes", link_bytes),
    {0},
};

static PyType_Slot slots[] = {
    {Py_mp_length, length},   {Py_mp_subscript, subscript}, {Py_sq_contains, contains}, {Py_tp_iter, iterate},
    {Py_tp_methods, methods}, {Py_tp_members, members},     {Py_tp_dealloc, dealloc},   {0},
};
static PyType_Spec spec = {"efface.engine.native.columns.table.Table", sizeof(Table), 0, 0, slots};
static PyModuleDef definition = {.m_base = {.ob_base = {1, NULL}}, .m_name = "efface.engine.native.columns.table", .m_size = -1};

__attribute__((visibility("default"))) PyObject *PyInit_table(void) {
    PyObject *type = import_items() ? PyType_FromSpec(&spec) : NULL;
    PyObject *module = type ? PyModule_Create2(&definition, PYTHON_ABI_VERSION) : NULL;
    if (module && PyModule_AddObjectRef(module, "Table", type)) Py_DecRef(module), module = NULL;
    Py_DecRef(type);
    return module;
}
