"""The OpenAPI 3.1 description, generated from the route table and the schemas."""

import re
from importlib.metadata import version
from typing import Any

import msgspec

from efface.api import schemas
from efface.api.routes import JSON, ROUTES, SECTIONS, Route

_REF = "#/components/schemas/{name}"
_FAILURES = {
    "401": "No token, or one that is unknown, revoked or expired.",
    "403": "The token's role or tenant does not allow this.",
    "4XX": "The request is wrong, and nothing was changed.",
    "429": "Overloaded: try again, on any node. A write may or may not have happened.",
    "503": "No answer now: try again, on any node. A write may or may not have happened.",
}


def describe() -> dict[str, Any]:
    types = [
        schemas.Failure,
        *(kind for route in ROUTES for kind in (*_replies(route), route.held_reply, route.body) if kind),
    ]
    references, components = msgspec.json.schema_components(types, ref_template=_REF)
    schema_of = dict(zip(types, references, strict=True))
    for name in _reachable([schema_of[route.body] for route in ROUTES if route.body], components):
        for field in components[name].get("properties", {}).values():
            _put_default_in_words(field)
    _open_objects([components, references])
    paths: dict[str, dict[str, Any]] = {}
    for section, routes in SECTIONS.items():
        for route in routes:
            paths.setdefault(route.path, {})[route.method.lower()] = _operation(route, section, schema_of)
    failure = {JSON: {"schema": schema_of[schemas.Failure]}}
    return {
        "openapi": "3.1.0",
        "info": {
            "title": "efface",
            "version": version("efface"),
            "description": "Any node answers any call. Lengths of text are limits on its bytes in UTF-8.",
        },
        "tags": [{"name": section} for section in SECTIONS],
        "paths": paths,
        "components": {
            "schemas": components,
            "responses": {status: {"description": text, "content": failure} for status, text in _FAILURES.items()},
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _replies(route: Route) -> tuple[Any, ...]:
    return route.reply if isinstance(route.reply, tuple) else (route.reply,)


def _reachable(schemas_: object, components: dict[str, Any]) -> set[str]:
    """The names of the components that these refer to, directly or not."""
    names: set[str] = set()
    while more := set(re.findall(_REF.format(name=r"(\w+)"), str([schemas_, *map(components.get, names)]))) - names:
        names |= more
    return names


def _put_default_in_words(field: dict[str, Any]) -> None:
    """Generators of clients take a field with a `default` for one that is always there, and so make it required."""
    if (default := field.pop("default", None)) is not None:
        field["description"] = (
            f"{field.get('description', '')} Default: {msgspec.json.encode(default).decode()}.".strip()
        )


def _open_objects(schema: object) -> None:
    """They also take an object with no fields named for one that can have none."""
    if isinstance(schema, dict) and schema.get("type") == "object" and "properties" not in schema:
        schema.setdefault("additionalProperties", True)
    for inner in schema.values() if isinstance(schema, dict) else schema if isinstance(schema, list | tuple) else ():
        _open_objects(inner)


def _operation(route: Route, section: str, schema_of: dict[Any, dict[str, Any]]) -> dict[str, Any]:
    replies = list(map(schema_of.__getitem__, _replies(route)))
    reply = {"oneOf": replies} if len(replies) > 1 else replies[0]
    success = {"description": "Done.", "content": {route.media.split(";")[0]: {"schema": reply}}}
    failures = ["4XX", "503"] if route.roles is None else _FAILURES
    operation: dict[str, Any] = {
        "operationId": route.name,
        "summary": route.summary,
        "description": _who_may_call(route),
        "tags": [section],
        "security": [] if route.roles is None else [{"token": []}],
        "parameters": _parameters(route),
        "responses": {"200": success} | {status: {"$ref": f"#/components/responses/{status}"} for status in failures},
    }
    if route.held_reply:
        content = {JSON: {"schema": schema_of[route.held_reply]}}
        held = {"202": {"description": "A legal hold defers some of it, which is not hidden.", "content": content}}
        operation["responses"] = {"200": success} | held | operation["responses"]
    if route.body:
        required = route.body not in (schemas.Empty, schemas.TenantSettings)
        operation["requestBody"] = {"required": required, "content": {JSON: {"schema": schema_of[route.body]}}}
    return operation


def _who_may_call(route: Route) -> str:
    if route.roles is None:
        return "Needs no token."
    second = f" with {route.second_role}" if route.second_role else ""
    roles = ", ".join(dict.fromkeys([*(role + second for role in route.roles), "admin"]))
    return f"Roles: {roles}." + " Not for a token that names a tenant." * route.cluster_wide


def _parameters(route: Route) -> list[dict[str, Any]]:
    parameters: list[dict[str, Any]] = [
        {"name": name, "in": "path", "required": True, "schema": msgspec.json.schema(schemas.Id)}
        for name in re.findall(r"\{(\w+)\}", route.path)
    ]
    if route.query:
        query = msgspec.json.schema(route.query)["$defs"][route.query.__name__]
        for name, schema in query["properties"].items():
            # A query has no null: an optional parameter is left out.
            given = next((option for option in schema.get("anyOf", ()) if option.get("type") != "null"), schema)
            parameters.append({"name": name, "in": "query", "required": name in query["required"], "schema": given})
    return parameters
