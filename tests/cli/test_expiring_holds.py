"""A flag that keeps records from expiring."""


def test_records_expire_while_none_is_on_hold(client):
    tenant = "nothing-on-hold"
    client.put_records(tenant, [{"id": "t", "subjects": ["ada"], "meta": {"closed": "2019-03-01", "hold": False}}])
    client.expire(tenant, meta={"closed": {"$lt": "2024-01-01"}, "hold": {"$ne": True}})
    assert client.get_record(tenant, "t") is None
