"""One checker for each promise, named after it. A checker yields a line of evidence for each violation.

A *reply checker* takes the facts and one call. A *history checker* takes only the facts.
"""
