"""The web console: fixed files that any node serves. All that it shows comes from the public API."""

from importlib.resources import files

from efface.api.routes import HTML
from efface.server.http.responses import Response, head

_MEDIA = {
    "html": HTML,
    "css": "text/css; charset=utf-8",
    "js": "text/javascript; charset=utf-8",
    "svg": "image/svg+xml",
}

# Trusted Types make the browser itself refuse to turn a string into markup or script.
_POLICY = (
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; base-uri 'none'; "
    "form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"
)


def pages() -> dict[str, Response]:
    """The console's responses, by path."""
    served = {}
    for file in (files(__name__) / "static").iterdir():
        headers = head(
            200,
            _MEDIA[file.name.rpartition(".")[2]],
            content_security_policy=_POLICY,
            x_content_type_options="nosniff",
            referrer_policy="no-referrer",
        )
        path = "/console" if file.name == "index.html" else f"/console/{file.name}"
        served[path] = Response(200, headers, file.read_bytes())
    redirect = Response(302, head(302, HTML, location="/console"), b"")
    return served | {"/": redirect, "/console/": redirect}
