"""Servers, data and reports for the tests and the benchmark of slotdb-sql."""
