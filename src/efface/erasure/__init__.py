"""From blocked to complete: purging, verifying, receipts, and the ledger in which status moves forward."""
