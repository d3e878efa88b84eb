#include "values.h"

static const char *const FIELD_NAMES[FIELDS] = {"key",     "kind",   "seqno", "version", "number", "subjects",
                                                "sources", "chunks", "job",   "purged",  "deleted"};
static PyObject *field_names[FIELDS], *head_type, *kinds[KINDS], *no_job;
PyObject *usual_job;

// Arguments. No error quotes one, since it may be the digest of an id.

void *fail(PyObject *type, const char *message) {
    PyErr_SetString(type, message);
    return NULL;
}

void *unknown_key(void) { return PyErr_Occurred() ? NULL : fail(PyExc_KeyError, "no item has this key"); }

const u8 *packed(PyObject *bytes, u64 size, u64 *count) {
    char *start;
    Py_ssize_t length;
    if (PyBytes_AsStringAndSize(bytes, &start, &length)) return NULL;
    *count = length / size;
    return length % size ? fail(PyExc_ValueError, "packed values are cut short") : (u8 *)start;
}

const u8 *digest(PyObject *bytes) {
    u64 count;
    const u8 *key = packed(bytes, DIGEST, &count);
    return key && count != 1 ? fail(PyExc_ValueError, "a key has 16 bytes") : key;
}

u32 row_by(Table *table, PyObject *bytes) {
    u64 length;
    const u8 *key = packed(bytes, 1, &length);
    return key && length == DIGEST ? find_key(&table->rows, sizeof(Row), key) : 0;
}

u32 head_by(Table *table, PyObject *key) {
    u32 id = row_by(table, key);
    return id && row_at(table, id)->kind ? id : 0;
}

u32 placed_by(Table *table, PyObject *key) {
    u32 id = row_by(table, key);
    return id && row_at(table, id)->flags & PLACED ? id : 0;
}

bool takes(Py_ssize_t count, Py_ssize_t wanted) {
    return count == wanted || fail(PyExc_TypeError, "wrong number of arguments");
}

bool whole(PyObject *number, u64 most, u64 *value) {
    *value = PyLong_AsUnsignedLongLong(number);
    if (*value == UINT64_MAX && PyErr_Occurred()) return false;
    return *value <= most || fail(PyExc_ValueError, "a number is too large");
}

void release(PyObject **fields) {
    for (int field = 0; field < FIELDS; field++) Py_DecRef(fields[field]);
}

bool read_head(PyObject *object, PyObject **fields, Head *head) {
    for (int field = 0; field < FIELDS; field++)
        if (!(fields[field] = PyObject_GetAttr(object, field_names[field]))) return false;
    int job, purged, deleted;
    if (!(head->key = digest(fields[KEY])) || !whole(fields[KIND], KINDS - 1, &head->kind) ||
        !whole(fields[SEQNO], UINT64_MAX >> 2, &head->seqno) || !whole(fields[VERSION], UINT64_MAX, &head->version) ||
        !whole(fields[NUMBER], head->kind == ARTIFACT ? UINT32_MAX : UINT64_MAX, &head->number) ||
        !whole(fields[CHUNKS], UINT32_MAX, &head->chunks) ||
        !(head->subjects = packed(fields[SUBJECTS], DIGEST, &head->subject_count)) ||
        (job = PyObject_IsTrue(fields[JOB])) < 0 || (purged = PyObject_IsTrue(fields[IS_PURGED])) < 0 ||
        (deleted = PyObject_IsTrue(fields[IS_DELETED])) < 0)
        return false;
    head->flags = job * HAS_JOB | purged * PURGED | deleted * DELETED;
    return head->kind || fail(PyExc_ValueError, "a head has no kind");
}

// Results

PyObject *none_unless_failed(void) { return PyErr_Occurred() ? NULL : Py_NewRef(Py_None); }
static PyObject *key_of(const Row *row) { return PyBytes_FromStringAndSize((char *)row->key, DIGEST); }

PyObject *with_key(PyObject *list, const Row *row) {
    PyObject *key = key_of(row);
    if (!key || PyList_Append(list, key)) Py_DecRef(list), list = NULL;
    Py_DecRef(key);
    return list;
}

PyObject *with_mark(PyObject *dict, const Row *row) {
    PyObject *key = key_of(row), *mark = PyLong_FromUnsignedLongLong(mark_of(row->kind, row->seqno, row->flags));
    if (!key || !mark || PyDict_SetItem(dict, key, mark)) Py_DecRef(dict), dict = NULL;
    Py_DecRef(key), Py_DecRef(mark);
    return dict;
}

static PyObject *packed_subjects(Table *table, Row *row) {
    u32 count, *subjects = subjects_of(table, row, &count);
    PyObject *bytes = PyBytes_FromStringAndSize(NULL, (Py_ssize_t)count * DIGEST);
    for (size_t at = 0; bytes && at < count; at++)
        memcpy(PyBytes_AsString(bytes) + at * DIGEST, subject_at(table, subjects[at])->key, DIGEST);
    return bytes;
}

PyObject *head_of(Table *table, u32 id, PyObject *key) {
    Row *row = row_at(table, id);
    PyObject *job = row->flags & HAS_JOB && table->jobs ? PyDict_GetItem(table->jobs, key) : NULL, *head = NULL;
    PyObject *made[FIELDS] = {
        [KEY] = Py_NewRef(key),
        [KIND] = Py_NewRef(kinds[row->kind]),
        [SEQNO] = PyLong_FromUnsignedLongLong(row->seqno),
        [VERSION] = PyLong_FromUnsignedLongLong(row->version),
        [NUMBER] = PyLong_FromUnsignedLongLong(number_of(table, row)),
        [SUBJECTS] = packed_subjects(table, row),
        [SOURCES] = PyBytes_FromStringAndSize(NULL, 0),
        [CHUNKS] = PyLong_FromUnsignedLongLong(row->chunks),
        [JOB] = Py_NewRef(job ? job : row->flags & HAS_JOB ? usual_job : no_job),
        [IS_PURGED] = PyBool_FromLong(row->flags & PURGED),
        [IS_DELETED] = PyBool_FromLong(row->flags & DELETED),
    };
    if (!PyErr_Occurred())
        head = PyObject_CallFunctionObjArgs(head_type, made[0], made[1], made[2], made[3], made[4], made[5], made[6],
                                            made[7], made[8], made[9], made[10], NULL);
    release(made);
    return head;
}

bool import_items(void) {
    PyObject *items = PyImport_ImportModule("efface.base.items");
    PyObject *kind_type = items ? PyObject_GetAttrString(items, "Kind") : NULL;
    bool well = kind_type && (head_type = PyObject_GetAttrString(items, "Head"));
    well = well && (usual_job = PyObject_GetAttrString(items, "EMBED"));
    for (int kind = RECORD; well && kind < KINDS; kind++)
        well = (kinds[kind] = PyObject_CallFunction(kind_type, "i", kind));
    for (int field = 0; well && field < FIELDS; field++)
        well = (field_names[field] = PyUnicode_InternFromString(FIELD_NAMES[field]));
    Py_DecRef(items), Py_DecRef(kind_type);
    return well && (no_job = PyUnicode_InternFromString(""));
}
