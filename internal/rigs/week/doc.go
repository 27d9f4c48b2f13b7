// Package week tests tidemark sync as a partner runs it, against real nodes and over a link that the test controls.
//
// Its main test is a seeded week of nights, which any kind of target can be given: see runWeek and warehouse.
// Set TIDEMARK_WEEK_SEED to run it with another seed.
package week
