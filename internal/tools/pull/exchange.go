package pull

// A reader of a table's folder sees one whole copy at every moment:
//
//  1. A second folder is filled with hard links to the new parts.
//  2. The two folders are exchanged, in one step.
//  3. The original folder gets the new parts too, and is exchanged back, since a container that has mounted it goes wherever it goes.
//  4. The second folder is removed.
//
// A kill at any step leaves every new part staged or in place, so the next run finishes steps 3 and 4, and begins again at step 1.
// A part's name holds its instant, so a reader that listed the old names finds them missing, and never gets new rows under them.
//
// Wherever files that end with ".parquet" are not one whole copy, a barrier lies among them: a file with that ending which no reader accepts.
// So does it in a table's folder that has yet to get a copy, since some readers take an empty folder for an empty table.
// A search of all subfolders fails while there is a second folder. A folder that cannot be exchanged is changed in place behind a barrier.

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"

	"github.com/quarrytide/tidemark/internal/system/durable"
)

const (
	barrierName = "incomplete.parquet" // it sorts before the parts
	// The barrier has some text, since readers skip empty files.
	barrierText = "tidemark pull has yet to put all of this table's parts here. If it has stopped, run it again, for every shard.\n"
)

func raiseBarrier(dir string) error {
	// It is not truncated, because another shard may be relying on it.
	f, err := os.OpenFile(dir+barrierName, os.O_WRONLY|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	return errors.Join(writeAll(f, []byte(barrierText)), durable.Sync(f), f.Close(), durable.SyncFolder(dir))
}

// barIfEmpty raises the barrier in a folder that has no parts. It comes before a run stages its own, so whichever run completes the copy takes it away.
func (f partsFolder) barIfEmpty() error {
	shown, err := f.shown()
	if err != nil || len(shown) > 0 {
		return err
	}
	return raiseBarrier(f.path)
}

// The second folder is two levels below the staging folder, so that neither it nor its barrier is found by FOLDER/*/*.parquet.
func (f partsFolder) workshop() string { return f.staging + "exchange/" }
func (f partsFolder) second() string   { return f.workshop() + "table" }

// originalNote has the inode of the table's own folder, which tells after a kill which of the two that is.
func (f partsFolder) originalNote() string { return f.workshop() + "original" }

// inodeOf returns nothing for a folder that is missing.
func inodeOf(dir string) []byte {
	info, err := os.Stat(dir)
	if err != nil {
		return nil
	}
	return fmt.Append(nil, info.Sys().(*syscall.Stat_t).Ino)
}

// show makes the folder hold a swap's fresh parts, and none of its stale ones.
func (f partsFolder) show(s partsSwap) error {
	defer f.tidy()
	var lock *os.File
	err := f.inStaging(func() (err error) {
		lock, err = f.lockStaging(syscall.LOCK_EX)
		return err
	})
	if err == nil {
		defer unlockStaging(lock)
		err = f.showByExchange(s)
	}
	if renameRefused(err) {
		return f.showInPlace(s)
	}
	return err
}

// showByExchange needs the lock, since an exchange would undo what another shard had added meanwhile.
func (f partsFolder) showByExchange(s partsSwap) error {
	if err := f.clearWorkshop(); err != nil {
		return err
	}
	if SameFile(".", f.path) { // the process would move with the folder, and its relative paths would lead astray
		return errors.ErrUnsupported
	}
	names, err := s.namesToShow(f)
	if err != nil {
		return err
	}
	place, err := realFolder(f.path)
	if err != nil {
		return err
	}
	if err = f.fillSecond(names); err == nil {
		err = durable.Exchange(f.second(), place)
	}
	for _, p := range s.Fresh {
		if err == nil {
			err = removeIfThere(f.staged(p.Name))
		}
	}
	return errors.Join(err, f.clearWorkshop())
}

func (f partsFolder) fillSecond(names []string) error {
	if err := os.Mkdir(f.workshop(), 0o700); err != nil {
		return err
	}
	_ = imitateFolder(f.workshop(), f.path) // so that another user's shard can clear it
	if err := errors.Join(os.WriteFile(f.originalNote(), inodeOf(f.path), 0o666), raiseBarrier(f.workshop()), os.Mkdir(f.second(), 0o700)); err != nil {
		return err
	}
	if imitateFolder(f.second(), f.path) != nil { // some of its readers would be shut out
		return errors.ErrUnsupported
	}
	for _, name := range names {
		err := os.Link(f.staged(name), f.second()+"/"+name)
		if errors.Is(err, fs.ErrNotExist) {
			err = os.Link(f.placed(name), f.second()+"/"+name)
		}
		if err != nil {
			return changedIfGone(f.staged(name), err)
		}
	}
	return durable.SyncFolder(f.second() + "/")
}

// returnOriginal puts the table's own folder back with the parts that are shown, if it has been exchanged. Whoever has mounted it finds a barrier meanwhile.
func (f partsFolder) returnOriginal() error {
	noted, _ := os.ReadFile(f.originalNote()) // without it, there was no exchange
	if len(noted) == 0 || !bytes.Equal(noted, inodeOf(f.second())) {
		return nil
	}
	names, err := f.shown()
	if err != nil {
		return err
	}
	if err := f.emptySecond(); err != nil {
		return err
	}
	for _, name := range names {
		if err := os.Link(f.placed(name), f.second()+"/"+name); err != nil {
			return err
		}
	}
	if err := durable.SyncFolder(f.second() + "/"); err != nil {
		return err
	}
	if isAbsent(f.placed(barrierName)) {
		err = removeDurably(f.second() + "/" + barrierName)
	}
	if err != nil {
		return err
	}
	place, err := realFolder(f.path)
	if err != nil {
		return err
	}
	return durable.Exchange(f.second(), place)
}

// emptySecond leaves a barrier in the place of the second folder's parts, for a reader that is in it.
func (f partsFolder) emptySecond() error {
	if err := raiseBarrier(f.second() + "/"); err != nil {
		return err
	}
	entries, err := os.ReadDir(f.second())
	for _, e := range entries {
		if isPartName(e.Name()) {
			err = errors.Join(err, os.Remove(f.second()+"/"+e.Name()))
		}
	}
	return err
}

// clearWorkshop removes the second folder, whether or not that has been exchanged. Other programs' files go to the table's folder.
func (f partsFolder) clearWorkshop() error {
	err := f.returnOriginal()
	if err == nil && !isAbsent(f.second()) {
		err = f.emptySecond()
	}
	if err != nil {
		return err
	}
	entries, _ := os.ReadDir(f.second()) // what it misses keeps the folder from being removed
	for _, e := range entries {
		if e.Name() != barrierName {
			err = errors.Join(err, durable.Rename(f.second()+"/"+e.Name(), f.placed(e.Name())))
		}
	}
	for _, path := range []string{f.second() + "/" + barrierName, f.second(), f.originalNote(), f.workshop() + barrierName, f.workshop()} {
		if err == nil {
			err = removeIfThere(path)
		}
	}
	return err
}

// showInPlace is for a mount point, and for a file system without the exchange, hard links or locks. Several shards may do it at once.
// Even a reader that skips the barrier never finds parts of two instants.
func (f partsFolder) showInPlace(s partsSwap) error {
	if _, err := s.namesToShow(f); err != nil {
		return err
	}
	if err := raiseBarrier(f.path); err != nil {
		return err
	}
	for _, name := range s.Stale {
		if err := removeIfThere(f.placed(name)); err != nil {
			return err
		}
	}
	for _, p := range s.Fresh {
		err := move(f.staged(p.Name), f.placed(p.Name))
		if err != nil && (!errors.Is(err, fs.ErrNotExist) || !f.has(p)) {
			return changedIfGone(f.staged(p.Name), err)
		}
	}
	if err := durable.SyncFolder(f.path); err != nil {
		return err
	}
	return removeDurably(f.placed(barrierName))
}

// namesToShow returns the fresh parts' names, with those that other shards of the same copy have shown since the swap was planned.
func (s partsSwap) namesToShow(f partsFolder) ([]string, error) {
	shown, err := f.shown()
	names := slices.DeleteFunc(shown, func(name string) bool {
		_, isStale := slices.BinarySearch(s.Stale, name)
		return isStale
	})
	for _, p := range s.Fresh {
		names = append(names, p.Name)
	}
	if slices.ContainsFunc(names, func(name string) bool { return copyOfPart(name) != copyOfPart(names[0]) }) {
		return nil, changedError(f.path)
	}
	slices.Sort(names)
	return slices.Compact(names), err
}
