"""The HTTP server that carries the public API: connections, bounds, routing and the OpenAPI description."""
