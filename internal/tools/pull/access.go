package pull

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// maxXattrBytes is Linux's limit on an extended attribute, and on the list of their names.
	maxXattrBytes   = 64 << 10
	aclXattr        = "system.posix_acl_access"
	defaultACLXattr = "system.posix_acl_default"
)

// inheritAccess opens a part file to those who may use its target. A failure is no reason to endanger the target by overwriting it.
func (r *run) inheritAccess(at paths) {
	old, err := os.Stat(at.target)
	if errors.Is(err, fs.ErrNotExist) {
		imitateNew(at.part, at.newState(r.claim.token))
		return
	} else if err == nil {
		err = imitate(at.part, at.target, old)
	}
	if err != nil {
		r.Notify(fmt.Sprintf("the new %s cannot be given all of the old one's permissions: %v", at.target, err))
	}
}

// imitate gives the file at path the owner, the permissions and the extended attributes of another.
// It asks only for what differs, since some file systems refuse all such calls.
func imitate(path, model string, old fs.FileInfo) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	has, want, mode := info.Sys().(*syscall.Stat_t), old.Sys().(*syscall.Stat_t), old.Mode().Perm()
	lostGroup := has.Gid != want.Gid && os.Chown(path, -1, int(want.Gid)) != nil
	lostOwner := has.Uid != want.Uid && os.Chown(path, int(want.Uid), -1) != nil
	if err := copyXattrs(path, model); err != nil {
		return err
	}
	var unlisted error
	if list, needed := accessListOf(model, mode).handedOver(want, lostOwner, lostGroup); needed {
		unlisted = list.setOn(path)
		if unlisted == nil {
			return nil
		}
	}
	if lostGroup { // the file's new group gets what everyone has
		mode = mode&^0o070 | mode&0o007<<3
	}
	if now, err := os.Stat(path); err != nil || now.Mode().Perm() == mode {
		return errors.Join(err, unlisted)
	}
	return errors.Join(os.Chmod(path, mode), unlisted)
}

// imitateFolder is [imitate] for a folder, which also hands a group and rights down to the files that are made in it.
func imitateFolder(path, model string) error {
	old, err := os.Stat(model)
	if err != nil {
		return err
	}
	_ = unix.Removexattr(path, defaultACLXattr) // it has one only if it inherited its folder's
	if err := imitate(path, model, old); err != nil {
		return err
	}
	const special = fs.ModeSetgid | fs.ModeSticky
	now, err := os.Stat(path)
	if err != nil || now.Mode()&special == old.Mode()&special {
		return err
	}
	return os.Chmod(path, now.Mode().Perm()|old.Mode()&special)
}

// imitateNew gives a file the permissions of a new one, since it is private if it was begun beside a target that has gone since.
// Only making a file shows what the umask and the folder's default access control list come to. If that fails, it stays as it is.
func imitateNew(path, scratch string) {
	blank, err := os.OpenFile(scratch, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return
	}
	defer func() { _ = errors.Join(blank.Close(), os.Remove(scratch)) }()
	if info, err := blank.Stat(); err == nil {
		_ = imitate(path, scratch, info)
	}
}

// copyXattrs fails only if the access control list cannot be copied. Only the system may set some of the other attributes.
func copyXattrs(to, from string) error {
	_ = unix.Removexattr(to, aclXattr) // it has one only if it inherited its folder's
	names := make([]byte, maxXattrBytes)
	n, err := unix.Listxattr(from, names)
	if err != nil {
		n = 0 // the file system has none
	}
	for name := range strings.FieldsFuncSeq(string(names[:n]), func(r rune) bool { return r == 0 }) {
		value, err := xattr(from, name)
		if err == nil && name != labelXattr {
			err = unix.Setxattr(to, name, value, 0)
		}
		if err != nil && name == aclXattr {
			return err
		}
	}
	return nil
}

func xattr(path, name string) ([]byte, error) {
	value := make([]byte, maxXattrBytes)
	n, err := unix.Getxattr(path, name, value)
	if err != nil {
		return nil, err
	}
	return value[:n], nil
}

// accessList is a POSIX access control list. Linux stores its entries in order, after a version: see linux/posix_acl_xattr.h.
type accessList []accessEntry

type accessEntry struct {
	Tag, Rights uint16
	ID          uint32 // of a named user or group
}

const aclVersion, aclVersionBytes, aclEntryBytes = 2, 4, 8

const (
	tagOwner uint16 = 1 << iota
	tagNamedUser
	tagGroup
	tagNamedGroup
	tagMask // limits the three before it
	tagOthers
)

func (e accessEntry) isMasked() bool { return e.Tag&(tagNamedUser|tagGroup|tagNamedGroup) != 0 }

// accessListOf returns the rights that are in effect on a file, with no mask.
func accessListOf(path string, mode fs.FileMode) accessList {
	owner, group, others := uint16(mode>>6&7), uint16(mode>>3&7), uint16(mode&7)
	stored, _ := xattr(path, aclXattr) // most files have none
	list := make(accessList, len(stored)/aclEntryBytes)
	if len(list) == 0 {
		return accessList{{Tag: tagOwner, Rights: owner}, {Tag: tagGroup, Rights: group}, {Tag: tagOthers, Rights: others}}
	}
	_, _ = binary.Decode(stored[aclVersionBytes:], binary.LittleEndian, list) // it has that many entries
	for i := range list {
		if list[i].isMasked() {
			list[i].Rights &= group // the mode shows the mask in the group's place
		}
	}
	return slices.DeleteFunc(list, func(e accessEntry) bool { return e.Tag == tagMask })
}

// handedOver returns the list for a file that could not keep its owner or its group, in which those keep their rights by name.
// It is not needed if they have the same rights without it.
func (l accessList) handedOver(was *syscall.Stat_t, lostOwner, lostGroup bool) (_ accessList, needed bool) {
	others := l[len(l)-1].Rights
	var named accessList
	for i, e := range l {
		switch {
		case e.Rights == others:
		case e.Tag == tagOwner && lostOwner && was.Uid != 0:
			named = append(named, accessEntry{tagNamedUser, e.Rights, was.Uid})
		case e.Tag == tagGroup && lostGroup:
			named, l[i].Rights = append(named, accessEntry{tagNamedGroup, e.Rights, was.Gid}), others
		}
	}
	all, mask := slices.Concat(named, l), accessEntry{Tag: tagMask}
	for _, e := range all {
		if e.isMasked() {
			mask.Rights |= e.Rights
		}
	}
	all = append(all, mask)
	order := func(a, b accessEntry) int { return cmp.Or(cmp.Compare(a.Tag, b.Tag), cmp.Compare(a.ID, b.ID)) }
	slices.SortStableFunc(all, order)
	return slices.CompactFunc(all, func(a, b accessEntry) bool { return order(a, b) == 0 }), len(named) > 0
}

// setOn also sets the file's mode.
func (l accessList) setOn(path string) error {
	stored, err := binary.Append(binary.LittleEndian.AppendUint32(nil, aclVersion), binary.LittleEndian, l)
	if runtime.GOOS != "linux" || err != nil || unix.Setxattr(path, aclXattr, stored, 0) != nil {
		return errors.New("you may not give it that owner or group, and it can have no access control list")
	}
	return nil
}
