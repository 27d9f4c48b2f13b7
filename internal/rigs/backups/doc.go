// Package backups tests backup, verify and restore as an operator runs them, against real nodes and a real object store.
//
// Its main test restores a continuous backup to random moments of a seeded run of faults. Set TIDEMARK_BACKUP_SEED to run it with another seed.
package backups
