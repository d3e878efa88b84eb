// The part of CPython's stable ABI that this module uses, so that it builds where Python's headers are not installed.
// https://docs.python.org/3/c-api/stable.html promises these layouts and numbers for every later release.
#pragma once

#include <stddef.h>
#include <sys/types.h>

typedef ssize_t Py_ssize_t;
typedef struct _typeobject PyTypeObject;
typedef struct {
    Py_ssize_t ob_refcnt;
    PyTypeObject *ob_type;
} PyObject;

typedef PyObject *(*PyCFunction)(PyObject *, PyObject *);
typedef struct {
    const char *ml_name;
    PyCFunction ml_meth;
    int ml_flags;
    const char *ml_doc;
} PyMethodDef;
enum { METH_NOARGS = 0x4, METH_O = 0x8, METH_FASTCALL = 0x80 };

typedef struct {
    const char *name;
    int type;
    Py_ssize_t offset;
    int flags;
    const char *doc;
} PyMemberDef;
enum { T_ULONGLONG = 18, READONLY = 1 };

typedef struct {
    int slot;
    void *pfunc;
} PyType_Slot;
enum {
    Py_mp_length = 4,
    Py_mp_subscript = 5,
    Py_sq_contains = 41,
    Py_tp_dealloc = 52,
    Py_tp_iter = 62,
    Py_tp_methods = 64,
    Py_tp_members = 72,
};

typedef struct {
    const char *name;
    int basicsize, itemsize;
    unsigned flags;
    PyType_Slot *slots;
} PyType_Spec;

typedef struct {
    struct {
        PyObject ob_base;
        PyObject *(*m_init)(void);
        Py_ssize_t m_index;
        PyObject *m_copy;
    } m_base;
    const char *m_name, *m_doc;
    Py_ssize_t m_size;
    PyMethodDef *m_methods;
    void *m_slots, *m_traverse, *m_clear, *m_free;
} PyModuleDef;
enum { PYTHON_ABI_VERSION = 3 };

extern PyObject _Py_NoneStruct, *PyExc_KeyError, *PyExc_TypeError, *PyExc_ValueError;
#define Py_None (&_Py_NoneStruct)

void Py_IncRef(PyObject *);
void Py_DecRef(PyObject *);
PyObject *Py_NewRef(PyObject *);
PyObject *Py_BuildValue(const char *, ...);
_Noreturn void Py_FatalError(const char *);
void *PyMem_Realloc(void *, size_t);
void PyMem_Free(void *);

int PyArg_Parse(PyObject *, const char *, ...);
PyObject *PyErr_Occurred(void);
void PyErr_SetString(PyObject *, const char *);

PyObject *PyBool_FromLong(long);
int PyBytes_AsStringAndSize(PyObject *, char **, Py_ssize_t *);
char *PyBytes_AsString(PyObject *);
PyObject *PyBytes_FromStringAndSize(const char *, Py_ssize_t);
int PyDict_DelItem(PyObject *, PyObject *);
PyObject *PyDict_GetItem(PyObject *, PyObject *);
PyObject *PyDict_New(void);
int PyDict_SetItem(PyObject *, PyObject *, PyObject *);
int PyList_Append(PyObject *, PyObject *);
PyObject *PyList_New(Py_ssize_t);
unsigned long long PyLong_AsUnsignedLongLong(PyObject *);
PyObject *PyLong_FromUnsignedLongLong(unsigned long long);
PyObject *PyUnicode_InternFromString(const char *);
int PyUnicode_Compare(PyObject *, PyObject *);

PyObject *PyImport_ImportModule(const char *);
int PyModule_AddObjectRef(PyObject *, const char *, PyObject *);
PyObject *PyModule_Create2(PyModuleDef *, int);
PyObject *PyObject_CallFunction(PyObject *, const char *, ...);
PyObject *PyObject_CallFunctionObjArgs(PyObject *, ...);
void PyObject_Free(void *);
PyObject *PyObject_GetAttr(PyObject *, PyObject *);
PyObject *PyObject_GetAttrString(PyObject *, const char *);
PyObject *PyObject_GetIter(PyObject *);
int PyObject_IsTrue(PyObject *);
PyObject *PyType_FromSpec(PyType_Spec *);
