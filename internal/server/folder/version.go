package folder

import "github.com/quarrytide/tidemark/internal/base"

// oldestDiskFormat is the first that this release opens. A folder's format is the [base.Version] of everything in it.
// Each format only adds to the one before it: fields and records that an earlier release would ignore, and so apply the log differently.
const oldestDiskFormat = 1

// Version returns the folder's format.
func (f *Folder) Version() base.Version { return base.Version(f.Identity().Format) }

// Raise gives the folder a format, unless it has a later one. The releases that do not know that format then refuse it.
// It must be durable before the node logs, stores or hears anything that is new in that format.
func (f *Folder) Raise(to base.Version) error {
	if f.Version() >= to {
		return nil
	}
	return f.Update(func(id *Identity) { id.Format = max(id.Format, int(to)) })
}

// IsMigrated reports whether this release can run on the folder as it is.
func (f *Folder) IsMigrated() bool { return f.Version() >= base.OldestVersion }

// Migrate raises the folder to the first format that this release can run at.
func (f *Folder) Migrate() error { return f.Raise(base.OldestVersion) }
