"""The help-desk workload: long texts, alike vectors, filters and updates, with every kind of answer checked."""
