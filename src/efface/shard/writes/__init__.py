"""What a primary decides about clients' records and artifacts."""
