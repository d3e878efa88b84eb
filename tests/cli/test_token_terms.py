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


def test_an_admin_that_expires_gives_no_token_an_expiry_unasked(efface, client, tmp_path):
    lasting, admin = client.create_token("read"), client.create_token("admin", expires_at="2099-01-01")
    (tmp_path / "mine.toml").write_text(f'urls = ["{client.cluster().nodes[0].url}"]\ntoken = "{admin.token}"\n')
    assert "give --expires-at" in efface("token", "rotate", lasting.id, "--yes", "-c", "mine.toml", code=2)
    efface("token", "rotate", lasting.id, "--yes", "-c", "mine.toml", "--expires-at", "2098-01-01")


def test_a_name_cannot_steer_the_terminal(efface, client):
    client.revoke_token(client.create_token("read", name="\x1b[2J\n\u202e=1+1").id)
    client.create_token("read", name="\x1b[2J\n\u202e=1+1")
    for shown in efface("token", "list"), efface("audit"):
        assert r"\x1b[2J\n\u202e=1+1" in shown and "\x1b" not in shown
