// Package following tests "tidemark follow" as a process, between a real PostgreSQL and real nodes. Its tests need TIDEMARK_LONG_TESTS.
package following
