"""The public HTTP interface: what may be asked, by whom, within which limits, and the server that carries it."""
