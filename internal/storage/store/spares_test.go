package store

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestTheSparesAreTheSameAsTheStatesFromVersion5(t *testing.T) {
	disk, version, random := vfs.NewCrashableMem(), base.Version(4), rand.New(rand.NewPCG(1, 1))
	open := func() *Store {
		return must.Get(Open(Config{FS: disk, Dir: "/store", CacheBytes: 1 << 20, Version: func() base.Version { return version }, Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) }}))
	}
	s := open()
	defer func() { must.Do(s.Close()) }()
	records := func(space string) (all []string) {
		s.NewBuffer().Scan(space, spaceOf(space[0]).End, func(key, value []byte) bool { all = append(all, fmt.Sprintf("%s=%s", key[1:], value)); return true })
		return all
	}
	for step := range 200 {
		if step == 20 {
			version = 5
		}
		if step <= 20 {
			must.Do(s.KeepSpares())
		}
		b, key, other, value := s.NewBuffer(), fmt.Sprint("s", random.IntN(8)), fmt.Sprint("s", random.IntN(8)), fmt.Append(nil, step)
		switch random.IntN(6) {
		case 0:
			b.Delete(key)
		case 1:
			b.DeleteRange(key, key+"z")
		case 2:
			files := s.NewReplacement([]statemachine.Interval{statemachine.Only(other)})
			must.Do(files.Set([]byte(key), value), files.Set([]byte("x"), value), files.Finish())
			files.Commit()
		case 3:
			disk = disk.CrashClone(vfs.CrashCloneCfg{})
			must.Do(s.Close())
			s = open()
			b = s.NewBuffer()
		default:
			b.Set(key, value)
		}
		b.Commit()
		var want []string
		if version == 5 {
			want = records(statemachine.StateSpace)
		}
		must.Equal(t, fmt.Sprint("the spares after step ", step), records(statemachine.SpareSpace), want)
	}
}
