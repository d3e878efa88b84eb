import uuid


def test_a_tokens_terms_are_listed_and_outlast_its_rotation(efface, client):
    name = f"desk-{uuid.uuid4().hex}"
    old = efface("token", "create", "read", "write", "--name", name, "--expires-at", "2099-01-01", "--json")["id"]
    new = efface("token", "rotate", old, "--yes", "--json")["id"]
    (row,) = (line.split() for line in efface("token", "list").splitlines() if name in line)
    assert (row[:2], row[-2:]) == ([new, "read,write"], [name, "2099-01-01T00:00:00.000Z"])
    newer = efface("token", "rotate", new, "--yes", "--expires-at", "2100-01-01", "--json")["id"]
    assert [(one.id, one.expires_at[:4]) for one in client.tokens() if one.name == name] == [(newer, "2100")]
    assert "must be a date" in efface("token", "create", "read", "--expires-at", "soon", code=2)
    assert "has passed" in efface("token", "create", "read", "--expires-at", "2020-01-01", code=1)
