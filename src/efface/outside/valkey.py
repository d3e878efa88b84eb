"""The hashes under one prefix in a Valkey or Redis server that is used as a cache. It needs the extra `valkey`.

A cache may evict or lose any key. So the set of erased keys holds a mark that it is whole in this run of the server,
and `put` stores nothing without that mark. A user who may not ask which run it is calls a script that only the purger
loads, and that neither a restarted server nor a replica has.
"""

import hashlib
import json
import random
import re
import secrets
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import chain
from typing import Any

import valkey

from efface.api.outside import OtherCopy
from efface.base.row_keys import stem_of
from efface.outside.rows import Fields, Row
from efface.outside.store import UNREAD, Claim, Page, RowError, Store, StoreError, failing_as, tenant_key
from efface.outside.valkey_copies import REPLICAS, Replicas, search_indexes

PAGE_ROWS = 1000
TIMEOUT_S = 30
SAVE_S = 3600.0
LOOK_S = 0.05
WATCHES = 16  # connections for the entries of one page

_failing = failing_as("Valkey", valkey.ValkeyError)

# ARGV[1] lists the fields, and the last of them holds the keys. An entry's stamp is a digest of their values,
# and its version one of all its fields, unless HGETALL is withheld.
_READ = """
local fields = cjson.decode(ARGV[1])
local function read(name)
    if redis.call('TYPE', name).ok ~= 'hash' then return false end
    local values = redis.call('HMGET', name, unpack(fields))
    return {redis.sha1hex(cjson.encode(values)), values}
end
local function version_of(name)
    local all, digests = redis.pcall('HGETALL', name), {}
    for at = 2, #all, 2 do digests[at / 2] = redis.sha1hex(all[at - 1]) .. redis.sha1hex(all[at]) end
    table.sort(digests)
    return redis.sha1hex(table.concat(digests))
end
"""
_READ_EACH = _READ + """
local found = {}
for at, name in ipairs(KEYS) do
    found[at] = read(name)
    if found[at] then found[at][3] = ARGV[2] == '1' and version_of(name) or '' end
end
return found
"""  # fmt: skip
_CHANGE_EACH = _READ + """
local changed = 0
for at, name in ipairs(KEYS) do
    local found, stamp, version, keys = read(name), unpack(ARGV, 3 * at - 1, 3 * at + 1)
    if found and found[1] == stamp and (keys ~= '' or version == '' or version == version_of(name)) then
        changed = changed + 1
        if keys == '' then redis.call('DEL', name) else redis.call('HSET', name, fields[#fields], keys) end
    end
end
return changed
"""  # fmt: skip
# ARGV lists the fields that efface adds. They outlive an application's fields that expire one by one.
_DELETE_IF_EXPIRED = """
for _, name in ipairs(KEYS) do
    local own = 0
    for _, value in ipairs(redis.pcall('HMGET', name, unpack(ARGV))) do own = own + (value and 1 or 0) end
    if own > 0 and own == redis.pcall('HLEN', name) then redis.call('DEL', name) end
end
"""
# A restart changes the first id, and a failover the second.
_RUN = """
local run = redis.call('INFO', 'server'):match('run_id:(%x+)') .. redis.call('INFO', 'replication'):match('master_replid:(%x+)')
"""  # noqa: E501
_IS_WHOLE = _RUN + "return redis.call('SISMEMBER', KEYS[1], run)"
# A full server lets a script go on once it has begun with a removal. So these work there too.
_BAR = "redis.call('SREM', KEYS[1], '') for _, key in ipairs(ARGV) do redis.call('SADD', KEYS[1], key) end"
_CLAIM = "redis.call('HDEL', KEYS[1], unpack(ARGV, 2)) redis.call('HSET', KEYS[1], ARGV[2], ARGV[1])"
_SAVE_NOTE = """
local note = ARGV[1] or redis.call('GET', KEYS[1]) or ''
redis.call('DEL', KEYS[1])
redis.call('SET', KEYS[1], note)
"""
_BEGIN_RENEWAL = _RUN + """
redis.call('SREM', KEYS[1], redis.call('SISMEMBER', KEYS[1], run) == 0 and 'whole' or '')
redis.call('SADD', KEYS[1], run .. ARGV[1])
"""  # fmt: skip
_END_RENEWAL = _RUN + """
if redis.call('SREM', KEYS[1], run .. ARGV[1]) == 1 then redis.call('SADD', KEYS[1], run, 'whole') end
"""  # fmt: skip
# ARGV[1] lists the tenant's key, and then the entry's own.
_FORGOTTEN, _NO_INFO = -1, -2
_PUT_IF_MARKED = f"""
local keys = cjson.decode(ARGV[1])
for _, key in ipairs(keys) do
    if redis.call('SISMEMBER', KEYS[2], key) == 1 then return 0 end
end
if #keys > 1 then
    local is_known, member = pcall(mark)
    if not is_known then return {_NO_INFO} end
    if redis.call('SISMEMBER', KEYS[2], member) == 0 then return {_FORGOTTEN} end
end
redis.call('DEL', KEYS[1])
redis.call('HSET', KEYS[1], unpack(ARGV, 3))
if ARGV[2] ~= '0' then redis.call('PEXPIRE', KEYS[1], ARGV[2]) end
return 1
"""
_PUT = f"local function mark() {_RUN} return run end {_PUT_IF_MARKED}"
_PUT_WITHOUT_INFO = f"local function mark() return 'whole' end {_PUT_IF_MARKED}"
_MAY_CALL = """
if not redis.acl_check_cmd then return true end
local exists, is_allowed = pcall(redis.acl_check_cmd, ARGV[1])
return exists and is_allowed
"""
# The commands that write all data to disk, with the field of INFO that says how each has ended.
_SAVES = {"BGSAVE": "rdb_last_bgsave_status", "BGREWRITEAOF": "aof_last_bgrewrite_status"}
_SAVING = "rdb_bgsave_in_progress", "aof_rewrite_in_progress", "aof_rewrite_scheduled"
_NOTE, _ERASED = "efface:note:", "efface:erased:"
_WRITE = "efface_write"  # a random field, which tells two writes of the same content apart
_CLAIMS = b"efface:claims"  # each prefix that a purger reads, with its `claim`


class _Watched(str):
    """The version of an entry with no keys, which may be written again byte for byte. Only WATCH sees that.

    The watch ends with the last row that has it. It is None if the server has refused it.
    """

    watch: Any = None


class ValkeyCache(Store):
    """The keys and the sources of an entry are JSON lists. A field of subjects holds one subject, or a JSON list."""

    threads, can_be_bypassed = 8, True

    def __init__(self, url: str, prefix: str, fields: Fields) -> None:
        with failing_as("Valkey", ValueError):
            self._db: Any = valkey.Valkey.from_url(url, socket_timeout=TIMEOUT_S, socket_connect_timeout=TIMEOUT_S)
        self.fields, self._prefix, self._names = fields, prefix, [*fields.lineage, fields.keys]
        self._note, self._erased = _NOTE + prefix, _ERASED + prefix
        named = {"port": 6379, "db": 0} | self._db.connection_pool.connection_kwargs
        self._database = list(map(named.get, ("path", "host", "port", "db")))
        self.address, self.cache_kind = self._address_of(prefix), f"Valkey's database {named['db']}"
        self._replicas = Replicas(self._db)
        self._saving_s = 0.0  # since the last `settle` began
        self._own_put = f"{_PUT_WITHOUT_INFO} -- {[named['db'], prefix]!a}"
        self._own_put_id = hashlib.sha1(self._own_put.encode(), usedforsecurity=False).hexdigest()

    def _address_of(self, prefix: str) -> str:
        return repr([*self._database, prefix])

    def overlapping(self) -> Iterator[str]:
        """Each shorter prefix, and each longer one that has a note or an entry. Claims add the server's other names."""
        yield from (self._address_of(self._prefix[:end]) for end in range(len(self._prefix)))
        with failing_as("Valkey", valkey.ValkeyError):
            for prefix, claim in self._claims().items():
                if prefix.startswith(self._prefix) or self._prefix.startswith(prefix):
                    yield claim.address
            for name in chain(self._names_after(_NOTE), self._names_after("")):
                yield from (self._address_of(name[: end + 1]) for end in range(len(self._prefix), len(name)))

    @_failing
    def neighbours(self) -> list[str]:
        """SCAN also lists the notes that this user may not read."""
        notes = (name.decode(errors="surrogateescape") for name in self._db.scan_iter(_pattern_of(_NOTE), PAGE_ROWS))
        noted = [self._address_of(name.removeprefix(_NOTE)) for name in notes]
        return [*noted, *(claim.address for claim in self._claims().values())]

    def _names_after(self, start: str) -> Iterator[str]:
        for found in self._db.scan_iter(_pattern_of(start + self._prefix), PAGE_ROWS):
            yield found.decode(errors="surrogateescape").removeprefix(start)

    @_failing
    def inner_note(self) -> str | None:
        return next((f"the key {_NOTE + name!r}" for name in self._names_after(_NOTE) if name != self._prefix), None)

    @_failing
    def put(self, name: str, entry: Mapping[str, Any], keys: Sequence[str], ttl_s: float | None = None) -> bool:
        """Replaces the entry `prefix + name`, unless a key is erased. Lists and dicts are stored as JSON.

        It raises StoreError from a restart or an eviction until the purger has barred the erased keys again.
        """
        if missing := [field for field in self.fields.lineage if field not in entry]:
            raise ValueError(f"the entry lacks the field {missing[0]!r}, which says where it came from")
        values = {**entry, self.fields.keys: list(keys), _WRITE: secrets.token_hex(8)}
        flat = [json.dumps(each) if isinstance(each, list | dict) else each for pair in values.items() for each in pair]
        ttl_ms = 0 if ttl_s is None else max(1, round(1000 * ttl_s))
        tenant = self.fields.tenant or entry[self.fields.tenant_field or ""]
        tenant = tenant.decode() if isinstance(tenant, bytes) else str(tenant)
        own = json.dumps([tenant_key(tenant), *map(stem_of, keys)])
        arguments = 2, self._prefix + name, self._erased, own, ttl_ms, *flat
        if (stored := self._db.eval(_PUT, *arguments)) == _NO_INFO:
            with suppress(valkey.exceptions.NoScriptError):
                stored = self._db.evalsha(self._own_put_id, *arguments)
        if stored < 0:
            raise StoreError("Valkey: the server may have forgotten which keys are erased; its purger must run first")
        return bool(stored)

    @_failing
    def check(self) -> None:
        """A cache has no schema, so the fields are looked for in its first entries."""
        self._server()
        self._needed_save(self._db.info())
        cursor, names = self._scan(0)
        while cursor and not names:
            cursor, names = self._scan(cursor)
        entries = [found[1] for found in self._read(names) if found and not _has_only_keys(found)]
        for at, field in enumerate(self.fields.lineage if entries else ()):
            if all(values[at] is None for values in entries):
                raise StoreError(f"Valkey: none of the first entries under {self._prefix!r} has the field {field!r}")

    @_failing
    def prepare(self) -> None:
        self.check()
        self._claim(may_oust=True)

    def _claim(self, *, may_oust: bool = False) -> None:
        """For custodians that `efface custodian add` has not compared, such as an earlier release's."""
        claims = self._claims()
        rivals = [each for each, its in claims.items() if each.startswith(self._prefix) and its.tenancy != self.tenancy]
        if rivals and not may_oust:
            raise StoreError(
                f"Valkey: a custodian has the entries under {rivals[0]!r} under other tenants; run `efface"
                " custodian add` again, with a prefix that does not reach them unless that one no longer has them"
            )
        if may_oust or self._prefix not in claims:
            with suppress(valkey.ResponseError):  # as in `_claims`, but a script's refusal has no class of its own
                self._db.eval(_CLAIM, 1, _CLAIMS, json.dumps(self.claim), self._prefix, *rivals)

    def _claims(self) -> dict[str, Claim]:
        with suppress(valkey.exceptions.NoPermissionError):  # the user may be kept to the keys of one prefix
            return {prefix.decode(): Claim(*json.loads(claim)) for prefix, claim in self._db.hgetall(_CLAIMS).items()}
        return {}

    def _server(self) -> str:
        """The id of this run of the server, for which alone a cursor of SCAN means something."""
        about = self._db.info()
        if about.get("cluster_enabled") or about["role"] != "master":
            raise StoreError("Valkey: give the address of a primary that is not in cluster mode, which has all entries")
        return str(about["run_id"])

    def _scan(self, cursor: int) -> tuple[int, list[bytes]]:
        cursor, names = self._db.scan(cursor, _pattern_of(self._prefix), PAGE_ROWS)
        own = _NOTE.encode(), _ERASED.encode()
        return cursor, [name for name in names if name not in (_CLAIMS, REPLICAS) and not name.startswith(own)]

    def _read(self, names: Sequence[bytes], with_versions: bool = False) -> list[Any]:
        return list(self._db.eval(_READ_EACH, len(names), *names, json.dumps(self._names), int(with_versions)))

    @_failing
    def page(self, cursor: str | None) -> Page:
        """After a restart or a failover of the server, the scan begins again."""
        if cursor is None:
            cursor = f"{self._server()} 0"
            self._claim()
        server, _, place = cursor.partition(" ")
        following, names = self._scan(int(place))
        rows = self._rows(names)
        if (now := self._server()) != server:
            return Page(rows, f"{now} 0")
        return Page(rows, f"{server} {following}" if following else None)

    def _rows(self, names: Sequence[bytes], with_versions: bool = False) -> list[Row]:
        """What is no hash cannot say whose it is, and comes as a row with no fields."""
        rows, entries = [], dict(zip(names, self._read(names, with_versions), strict=True))
        if bare := [name for name, found in entries.items() if found and _has_only_keys(found)]:
            self._db.eval(_DELETE_IF_EXPIRED, len(bare), *bare, self.fields.keys, _WRITE)
            entries.update(zip(bare, self._read(bare, with_versions), strict=True))
        for name, found in entries.items():
            if found or self._db.type(name) not in (b"none", b"hash"):
                stamp, values, digest = found or (b"", [], b"")
                parsed = {
                    field: self._parsed(field, raw) for field, raw in zip(self._names, values, strict=False) if raw
                }
                version = digest.decode() or UNREAD
                rows.append(self.fields.row(name.decode(errors="surrogateescape"), stamp, parsed, version=version))
        return rows

    def _parsed(self, field: str, raw: bytes) -> Any:
        """A value that cannot be read stays bytes, which the sweep reports as the row's fault."""
        fields = self.fields
        try:
            is_json = field in (fields.keys, fields.sources) or (field in fields.subjects and raw.startswith(b"["))
            return json.loads(raw) if is_json else raw.decode()
        except ValueError:
            return raw

    @_failing
    def reread(self, rows: Sequence[Row]) -> list[Row]:
        watches = self._watch([row for row in rows if not row.keys])
        for row in (found := self._rows(_names_of(rows), with_versions=True)):
            if not row.keys and row.id in watches:
                row.version = version = _Watched(row.version)
                version.watch = watches[row.id]
            elif not row.keys:
                row.version = UNREAD
        return found

    def _watch(self, rows: list[Row]) -> dict[str, Any]:
        """By the rows' ids. A busy entry voids its whole watch, so it gets other company each time."""
        watches, rows = dict.fromkeys(row.id for row in rows), random.sample(rows, len(rows))
        if rows and all(self._db.eval(_MAY_CALL, 0, command) for command in ("MULTI", "EXEC", "UNWATCH")):
            with suppress(valkey.ResponseError):
                for some in (rows[first::WATCHES] for first in range(min(WATCHES, len(rows)))):
                    (watch := self._db.pipeline()).watch(*_names_of(some))
                    watches.update((row.id, watch) for row in some)
        return watches

    def label(self, rows: Sequence[Row]) -> int:
        return self._change(rows, [json.dumps(row.keys) for row in rows])

    def delete(self, rows: Sequence[Row]) -> int:
        plain, watched = list[Row](), dict[Any, list[Row]]()
        for row in rows:
            (watched.setdefault(row.version.watch, []) if isinstance(row.version, _Watched) else plain).append(row)
        if None in watched:
            raise RowError("Valkey: a deleted record's entry with no keys needs WATCH; allow the purger @transaction")
        return sum(self._change(some, [""] * len(some), watch) for watch, some in (watched | {None: plain}).items())

    @_failing
    def _change(self, rows: Sequence[Row], keys: list[str], watch: Any = None) -> int:
        given = [each for row, its in zip(rows, keys, strict=True) for each in (row.stamp, row.version or "", its)]
        script = _CHANGE_EACH, len(rows), *_names_of(rows), json.dumps(self._names), *given
        try:
            if watch is None:
                return int(self._db.eval(*script))
            if not watch.watching:  # it has been used
                return 0
            watch.multi()
            return int(watch.eval(*script).execute()[0])
        except valkey.WatchError:
            return 0
        except valkey.exceptions.OutOfMemoryError as error:  # it still deletes
            raise RowError("Valkey: the server has reached its `maxmemory`") from error

    @_failing
    def bar(self, keys: frozenset[str]) -> bool:
        """It binds those who write with `put`."""
        if keys:
            self._db.eval(_BAR, 1, self._erased, *keys)
        return True

    @_failing
    def lacks_bars(self) -> bool:
        with suppress(valkey.ResponseError):  # SCRIPT may be withheld, and only writers without INFO need it
            if not all(self._db.script_exists(self._own_put_id)):
                return True
        return not self._db.eval(_IS_WHOLE, 1, self._erased)

    @_failing
    def renew_bars(self) -> Callable[[], object]:
        """The set is whole if it has neither gone nor gone back between the two calls."""
        arguments = 1, self._erased, secrets.token_hex(8)
        with self._db.pipeline(transaction=False) as pipeline:  # one connection, so no restart comes between the two
            pipeline.eval(_BEGIN_RENEWAL, *arguments).script_load(self._own_put)
            begun, _ = pipeline.execute(raise_on_error=False)  # SCRIPT may be withheld
        if isinstance(begun, Exception):
            raise begun
        return _failing(lambda: self._db.eval(_END_RENEWAL, *arguments))

    @_failing
    def epoch(self) -> str:
        """The purger asks at each poll, so this is also when replicas are seen."""
        self._replicas.watch()
        return str(self._db.eval(_RUN + "return run", 0).decode())

    @_failing
    def settle(self) -> None:
        """A failover takes a replica. A start loads the append-only file, or without that any snapshot."""
        about, wait_ms, self._saving_s = self._db.info(), 500 * TIMEOUT_S, 0.0
        save = self._needed_save(about)
        with self._db.pipeline(transaction=False) as pipeline:  # each wait is for its own connection's last write
            pipeline.eval(_SAVE_NOTE, 1, self._note).wait(about["connected_slaves"], wait_ms)
            if about["aof_enabled"] and not save:
                pipeline.waitaof(1, 0, wait_ms)
            _, replicas, *synced = pipeline.execute()
        if replicas < about["connected_slaves"]:
            raise StoreError("Valkey: a replica has yet to get the deletions")
        if not all(files for files, _ in synced):
            raise StoreError("Valkey: the append-only file is not synced yet; if `appendfsync` is no, make it everysec")
        if save and not self._save(save):
            raise StoreError(f"Valkey: {save} has failed, so a restart would undo the deletions")

    def _save(self, command: str) -> bool:
        self._await_saves()  # one that is under way may have begun before the deletions
        began_s = time.monotonic()
        self._db.execute_command(command)
        is_saved = self._await_saves()[_SAVES[command]] == "ok"
        self._saving_s += time.monotonic() - began_s
        return bool(is_saved)

    def _rewrites(self, command: str) -> bool:
        """A server may refuse although the user has the right, as when it is too large to fork."""
        try:
            return bool(self._db.eval(_MAY_CALL, 0, command)) and self._save(command)
        except valkey.ResponseError:
            if any(map(self._db.info("persistence").get, _SAVING)):  # another save was quicker, so try again
                raise
            return False

    def rewriting_s(self) -> float:
        return self._saving_s

    @_failing
    def expunge(self) -> list[OtherCopy]:
        """An append-only file keeps each deleted entry until its next rewrite, and so does a snapshot beside it."""
        about = self._db.info()
        files = {"BGREWRITEAOF": "append-only file"} if about["aof_enabled"] else {}
        if about["aof_enabled"] and (about.get("rdb_saves") or self._setting("save")):  # a restart resets that count
            files["BGSAVE"] = "snapshot file"
        files.pop(self._needed_save(about) or "", None)  # `settle` has written that one
        return [OtherCopy(file) for command, file in files.items() if not self._rewrites(command)]

    @_failing
    def other_copies(self) -> list[OtherCopy]:
        return [*self._replicas.behind(), *search_indexes(self._db, self._prefix)]

    def _needed_save(self, about: Mapping[str, Any]) -> str | None:
        """The command without which a deletion would not last. It raises if that is not to be had."""
        save = None
        if about["aof_enabled"]:
            save = "BGREWRITEAOF" if self._setting("appendfsync") == "no" else None
        elif about.get("rdb_saves", 1) or about.get("rdb_last_load_keys_loaded", 1):  # an old server counts neither
            save = "BGSAVE"
        if save and not self._db.eval(_MAY_CALL, 0, save):
            raise StoreError(
                f"Valkey: without {save}, a crash would undo the deletions; allow that command, or set"
                " `appendonly yes` and `appendfsync everysec`"
            )
        return save

    def _setting(self, name: str) -> str | None:
        with suppress(valkey.ResponseError):  # managed servers have no CONFIG
            return str(self._db.config_get(name).get(name, ""))
        return None

    def _await_saves(self) -> Any:
        deadline_s = time.monotonic() + SAVE_S
        while any(map((about := self._db.info("persistence")).get, _SAVING)):
            if time.monotonic() > deadline_s:
                raise StoreError("Valkey: the server has yet to finish saving its data")
            time.sleep(LOOK_S)
        return about

    @_failing
    def load_note(self) -> str | None:
        return note.decode() if (note := self._db.get(self._note)) else None

    @_failing
    def save_note(self, note: str) -> None:
        self._db.eval(_SAVE_NOTE, 1, self._note, note)

    def reconnect(self) -> None:
        self._db.connection_pool.disconnect(inuse_connections=False)

    def close(self) -> None:
        self._db.close()


def _has_only_keys(found: list[Any]) -> bool:
    """Of the fields that were read. The last of them holds the keys."""
    return found[1][-1] is not None and not any(found[1][:-1])


def _pattern_of(prefix: str) -> str:
    return re.sub(r"[\\*?\[\]]", r"\\\g<0>", prefix) + "*"


def _names_of(rows: Sequence[Row]) -> list[bytes]:
    return [row.id.encode(errors="surrogateescape") for row in rows]
