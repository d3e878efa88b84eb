"""A purger meets a legal hold."""

from contextlib import contextmanager

import pytest

from efface.client import Client, Deferred
from efface.outside import Fields, Purger
from efface.outside.memory import MemoryStore
from efface.outside.postgres import PostgresTable
from tests.cluster.traffic import wait_for
from tests.outside import rigs, servers
from tests.outside.journeys import Operator


def test_a_row_of_a_held_and_an_erased_person_stays_until_the_release(cluster):
    with Client(cluster.client_toml) as client:
        name, rows = Operator(cluster, client).name, {"known": {"ticket": "a", "from": "ann", "to": "cy"}}
        client.put_custodian(name, [name])
        purger = Purger(client, name, MemoryStore(rows, Fields(tenant=name, record="ticket", subjects=("from", "to"))))
        purger.run_once()
        client.put_hold(name, "LIT-1", "ann")
        rows |= {"unread": {"ticket": "b", "from": "ann", "to": "bob"}, "his": {"ticket": "c", "from": "bob"}}
        [erasure] = client.erase(name, "bob").ids
        with pytest.raises(Deferred):
            client.erase(name, "cy")
        wait_for(lambda: purger.run_once() and "his" not in rows, "his own row to go")
        assert (sorted(rows), client.erasure(erasure).state != "complete") == (["known", "unread"], True)
        erasures = [erasure, *client.release_hold(name, "LIT-1")]

        def are_complete():
            purger.run_once()
            return all(client.erasure(each).state == "complete" for each in erasures)

        wait_for(are_complete, "the erasures to complete")
        assert not rows
        client.retire_custodian(name)


@pytest.mark.parametrize("keys", ["read", "unread"])
def test_no_deletion_cascades_to_a_held_row_of_another_table(cluster, keys):
    with servers.postgres() as server, rigs.new_database(server) as (url, db), Client(cluster.client_toml) as client:
        db.execute("""
            CREATE TABLE tickets (id text PRIMARY KEY, person text);
            CREATE TABLE threads (id text PRIMARY KEY, ticket text REFERENCES tickets ON DELETE CASCADE);
            CREATE TABLE comments (id text PRIMARY KEY, person text, thread text REFERENCES threads ON DELETE CASCADE)
            PARTITION BY HASH (id);
            CREATE TABLE all_comments PARTITION OF comments FOR VALUES WITH (MODULUS 1, REMAINDER 0);
            INSERT INTO tickets VALUES ('T-1', 'bob'), ('T-2', 'bob');
            INSERT INTO threads VALUES ('1', 'T-1'), ('2', 'T-2');
            INSERT INTO comments VALUES ('C-2', 'cy', '2')
        """)
        name, purgers = Operator(cluster, client).name, []
        for table in "tickets", "comments":
            (store := PostgresTable(url, table, Fields(tenant=name, record="id", subjects=("person",)))).prepare()
            client.put_custodian(f"{name}-{table}", [name])
            purgers.append(Purger(client, f"{name}-{table}", store))
            purgers[-1].run_once()
        db.execute("INSERT INTO comments VALUES ('C-1', 'ann', '1')")
        if keys == "read":
            purgers[1].run_once(check=True)
        client.put_hold(name, "LIT-1", "ann")
        [erasure] = client.erase(name, "bob").ids
        assert "would cascade to a row that a legal hold keeps" in purgers[0].run_once(check=True).fault
        assert db.execute("SELECT t.id, c.id FROM tickets t, comments c").fetchall() == [("T-1", "C-1")]
        client.release_hold(name, "LIT-1")
        wait_for(lambda: [each.run_once() for each in purgers] and client.erasure(erasure).state == "complete", "it")
        assert not db.execute("SELECT FROM tickets, comments").rowcount
        for table in "tickets", "comments":
            client.retire_custodian(f"{name}-{table}")


@contextmanager
def tickets_and_comments(cluster, ticket="text", reference="text"):
    """Yields a client, the tenant, the database and both purgers. Bob has a ticket, which is its comments' record."""
    with servers.postgres() as server, rigs.new_database(server) as (url, db), Client(cluster.client_toml) as client:
        db.execute(f"""
            CREATE TABLE tickets (id {ticket} PRIMARY KEY, person text);
            CREATE TABLE comments (id {reference} PRIMARY KEY REFERENCES tickets ON DELETE CASCADE, person text);
            INSERT INTO tickets VALUES ('T-1', 'bob')
        """)
        name, purgers = Operator(cluster, client).name, []
        for table in "tickets", "comments":
            (store := PostgresTable(url, table, Fields(tenant=name, record="id", subjects=("person",)))).prepare()
            client.put_custodian(f"{name}-{table}", [name], store=store.fingerprint)
            purgers.append(Purger(client, f"{name}-{table}", store))
            purgers[-1].run_once()
        try:
            yield client, name, db, *purgers
        finally:
            for custodian in client.custodians():
                if custodian.name.startswith(f"{name}-"):
                    client.retire_custodian(custodian.name, abandon=True)


def test_a_cascade_is_followed_between_columns_of_different_collations(cluster):
    with tickets_and_comments(cluster, 'text COLLATE "C"', 'text COLLATE "POSIX"') as (client, name, db, tickets, _):
        db.execute("INSERT INTO comments VALUES ('T-1', 'bob')")
        client.erase(name, "bob")
        assert not tickets.run_once(check=True).fault
        assert not db.execute("SELECT FROM tickets").rowcount


def test_under_a_hold_those_collations_hide_no_rows_keys(cluster):
    with tickets_and_comments(cluster, 'text COLLATE "C"', 'text COLLATE "POSIX"') as (client, name, db, tickets, _):
        [other] = client.register(name, [{"id": "C-1", "subjects": ["cy"]}])
        db.execute(f"INSERT INTO comments VALUES ('T-1', 'cy', '{{{other.key}}}')")
        client.put_hold(name, "LIT-1", "ann")
        client.erase(name, "bob")
        assert not tickets.run_once(check=True).fault
        assert not db.execute("SELECT FROM tickets").rowcount


@pytest.mark.parametrize("author", ["ann", "bob"])
def test_under_a_hold_a_row_with_a_refused_key_is_left_to_its_own_purger(cluster, author):
    with tickets_and_comments(cluster) as (client, name, db, tickets, comments):
        client.put_hold(name, "LIT-1", "ann")
        db.execute(f"INSERT INTO comments SELECT id, '{author}', efface_keys FROM tickets")
        client.erase(name, "bob")
        for purger in tickets, comments, tickets:
            purger.run_once(check=True)
        left = [db.execute(f"SELECT FROM {table}").rowcount for table in ("tickets", "comments")]
        assert left == [author == "ann"] * 2


@pytest.mark.parametrize("keys", ["NULL", "efface_keys"])
def test_no_erasure_waits_for_the_purger_of_a_retired_custodian(cluster, keys):
    with tickets_and_comments(cluster) as (client, name, db, tickets, _):
        client.retire_custodian(f"{name}-comments", abandon=True)
        db.execute(f"INSERT INTO comments SELECT id, 'bob', {keys} FROM tickets")
        client.put_hold(name, "LIT-1", "zed")
        client.erase(name, "bob")
        assert not tickets.run_once(check=True).fault
        assert not db.execute("SELECT FROM tickets").rowcount
