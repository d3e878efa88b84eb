"""A client's searches by vector repeat all of their body but the vector. That part, the template, is decoded once.

The first search of a template is decoded as any other, and its request then stands for the later ones, of any tenant
and on any transport. It grants nothing: each search still has its own round, token and gate.
"""

import re
from copy import copy

from efface.api import schemas as s

_MOST_KEPT = 4096
_UNKEPT = re.compile(rb'\\|"(text|filter|cursor)"')  # No erasure reaches a template, so it may hold no text or id.


class Templates:
    def __init__(self) -> None:
        self.requests: dict[bytes, s.Search] = {}  # Their vectors are empty.

    def learn(self, template: bytes, request: s.Search) -> None:
        """`request` was decoded from a body with this template."""
        # With no escape and no second `vector`, the string that was cut is the one that the decoder has taken.
        if request.paged or _UNKEPT.search(template) or template.count(b'"vector"') != 1:
            return
        if len(self.requests) >= _MOST_KEPT:
            self.requests.clear()
        self.requests[template] = kept = copy(request)
        kept.vector = b""
