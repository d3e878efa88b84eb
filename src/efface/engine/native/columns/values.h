// Turns Python objects into what rows take, and rows into Python objects. NULL or false means that an error is set.
#pragma once

#include "rows.h"

// The fields of items.Head, in order.
enum { KEY, KIND, SEQNO, VERSION, NUMBER, SUBJECTS, SOURCES, CHUNKS, JOB, IS_PURGED, IS_DELETED, FIELDS };

extern PyObject *usual_job; // of a row that has a job, and no entry in `jobs`: a backlog then takes no memory here

void *fail(PyObject *type, const char *message);
void *unknown_key(void);
const u8 *packed(PyObject *bytes, u64 size, u64 *count);
const u8 *digest(PyObject *bytes);
// Bytes of any other length are simply no key of the table. Zero with an error set means that it was not bytes.
u32 row_by(Table *table, PyObject *bytes);
u32 head_by(Table *table, PyObject *key);
u32 placed_by(Table *table, PyObject *key);
bool takes(Py_ssize_t count, Py_ssize_t wanted);
bool whole(PyObject *number, u64 most, u64 *value);
void release(PyObject **fields);
// `head` points into `fields`, which the caller releases whatever the outcome.
bool read_head(PyObject *object, PyObject **fields, Head *head);
PyObject *none_unless_failed(void);
// Returns the list, or frees it and returns NULL.
PyObject *with_key(PyObject *list, const Row *row);
PyObject *with_mark(PyObject *dict, const Row *row);
PyObject *head_of(Table *table, u32 id, PyObject *key);
bool import_items(void);
