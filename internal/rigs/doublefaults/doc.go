// Package doublefaults has the stories of two ordinary faults at once, after which a cluster must serve with no operator,
// and those in which an old disk imitates them. They use package whole, whose stories cannot run side by side in one process.
package doublefaults
