package bucket_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/bucketserver"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/bucket"
)

func noise(n int) []byte {
	data := make([]byte, n)
	must.Get(rand.NewChaCha8([32]byte{byte(n)}).Read(data))
	return data
}

func upload(ctx context.Context, b *bucket.Bucket, name string, data []byte) error {
	u := b.Upload(ctx, name)
	defer u.Abort()
	for chunk := range slices.Chunk(data, 1e6) {
		if _, err := u.Write(chunk); err != nil {
			return err
		}
	}
	return u.Close()
}

func read(ctx context.Context, b *bucket.Bucket, offset, length int64) ([]byte, error) {
	r, err := b.Read(ctx, "x", offset, length)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return io.ReadAll(r)
}

func expect(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got %v, and not %v", got, want)
	}
}

func always(fault bucketserver.Fault) func(*http.Request) bucketserver.Fault {
	return func(*http.Request) bucketserver.Fault { return fault }
}

// firstTime spoils each request once.
func firstTime(fault bucketserver.Fault) func(*http.Request) bucketserver.Fault {
	var seen sync.Map
	return func(req *http.Request) bucketserver.Fault {
		if _, again := seen.LoadOrStore(req.Method+req.URL.String(), true); again {
			return bucketserver.Pass
		}
		return fault
	}
}

func TestBucket(t *testing.T) {
	s := bucketserver.Start(t)
	for name, test := range map[string]func(*testing.T, *bucketserver.Server, *bucket.Bucket){
		"sizes": testSizes, "listing": testListing, "one creator": testOneCreator, "passing faults": testPassingFaults, "lasting faults": testLastingFaults,
		"ignored condition": testIgnoredCondition, "replaced": testReplaced, "leftovers": testLeftovers, "settings": testSettings, "stalls": testStalls,
	} {
		t.Run(name, func(t *testing.T) {
			s.Inject(nil)
			test(t, s, s.Open(t, name, bucket.Impatient(time.Minute)))
		})
	}
}

func testSizes(t *testing.T, _ *bucketserver.Server, b *bucket.Bucket) {
	ctx := t.Context()
	for _, size := range []int64{0, 1, 8 << 20, 8<<20 + 1, 56 << 20} {
		data := noise(int(size))
		must.Do(upload(ctx, b, "x", data))
		if !bytes.Equal(must.Get(b.Get(ctx, "x")), data) || must.Get(b.Stat(ctx, "x")).Size != size {
			t.Fatalf("%d bytes came back wrong", size)
		}
		if !bytes.Equal(must.Get(read(ctx, b, size/3, size/2)), data[size/3:][:size/2]) || !bytes.Equal(must.Get(read(ctx, b, size/2, -1)), data[size/2:]) {
			t.Fatalf("a range of %d bytes came back wrong", size)
		}
		if rest := must.Get(read(ctx, b, size, -1)); len(rest) > 0 {
			t.Fatalf("%d bytes follow the end", len(rest))
		}
		_, err := read(ctx, b, size/2, size+1)
		expect(t, err, io.ErrUnexpectedEOF)
	}
	_, err := b.Get(ctx, "y")
	expect(t, err, fs.ErrNotExist)
	_, err = b.Stat(ctx, "y")
	expect(t, err, fs.ErrNotExist)
}

func testListing(t *testing.T, _ *bucketserver.Server, b *bucket.Bucket) {
	ctx, names := t.Context(), []string{"a b+%41é", "a.b", "a/b/c"}
	for i := range 1010 {
		names = append(names, fmt.Sprintf("many/%04d", i))
	}
	for _, name := range names {
		must.Do(b.Create(ctx, name, nil))
	}
	check := func(objects []bucket.Object, want []string) {
		t.Helper()
		if !slices.EqualFunc(objects, want, func(o bucket.Object, name string) bool { return o.Name == name }) {
			t.Fatalf("listed %d objects, and not %d: %.300v", len(objects), len(want), fmt.Sprint(objects))
		}
	}
	check(must.Get(b.List(ctx, "")), names)
	check(must.Get(b.ListAfter(ctx, "many/", "many/1007")), names[1011:])
	check(must.Get(b.Sub("a").List(ctx, "")), []string{"b/c"})
	if folders := must.Get(b.Folders(ctx, "")); !slices.Equal(folders, []string{"a", "many"}) {
		t.Fatal(folders)
	}
	must.Do(b.Delete(ctx, append([]string{"missing"}, names[1:]...)...))
	check(must.Get(b.List(ctx, "")), names[:1])
}

func testOneCreator(t *testing.T, s *bucketserver.Server, b *bucket.Bucket) {
	var requests atomic.Int64
	s.Inject(func(req *http.Request) bucketserver.Fault {
		if req.Header.Get("Amz-Sdk-Request") == "attempt=1; max=6" && requests.Add(1)%2 == 0 {
			return bucketserver.LoseAnswer
		}
		return bucketserver.Pass
	})
	for round := range 3 {
		var writers sync.WaitGroup
		errs := make([]error, 3)
		for i := range errs {
			writers.Go(func() { errs[i] = b.Create(t.Context(), fmt.Sprint(round), []byte{byte(i)}) })
		}
		writers.Wait()
		winner := must.Get(b.Get(t.Context(), fmt.Sprint(round)))[0]
		expect(t, errs[winner], nil)
		for _, err := range slices.Delete(errs, int(winner), int(winner)+1) {
			expect(t, err, fs.ErrExist)
		}
	}
	if requests.Load() < 9 {
		t.Fatal("too few answers were lost")
	}
}

func testPassingFaults(t *testing.T, s *bucketserver.Server, b *bucket.Bucket) {
	ctx, data := t.Context(), noise(20<<20)
	for _, fault := range []bucketserver.Fault{bucketserver.Fail, bucketserver.Cut, bucketserver.LoseAnswer} {
		s.Inject(firstTime(fault))
		must.Do(upload(ctx, b, "large", data))
		must.Do(b.Create(ctx, "small", data[:9]))
		if !bytes.Equal(must.Get(b.Get(ctx, "large")), data) || len(must.Get(b.List(ctx, ""))) != 2 {
			t.Fatalf("fault %d spoiled an object", fault)
		}
		must.Do(b.Delete(ctx, "large", "small"))
		_, err := b.Get(ctx, "missing")
		expect(t, err, fs.ErrNotExist)
	}
}

func testLastingFaults(t *testing.T, s *bucketserver.Server, b *bucket.Bucket) {
	ctx := t.Context()
	must.Do(b.Put(ctx, "x", noise(1000)))
	for fault, want := range map[bucketserver.Fault]error{bucketserver.Fail: bucket.ErrUnavailable, bucketserver.LoseAnswer: bucket.ErrUnavailable, bucketserver.Deny: bucket.ErrDenied} {
		s.Inject(always(fault))
		_, err := b.Get(ctx, "x")
		expect(t, err, want)
		expect(t, b.Create(ctx, "y", nil), want)
		s.Inject(func(req *http.Request) bucketserver.Fault {
			if req.URL.Query().Get("partNumber") == "2" {
				return fault
			}
			return bucketserver.Pass
		})
		expect(t, upload(ctx, b, "z", noise(20<<20)), want)
		_, err = b.Stat(ctx, "z")
		expect(t, err, fs.ErrNotExist)
	}
	s.Inject(always(bucketserver.Cut)) // the last byte never comes
	_, err := b.Get(ctx, "x")
	expect(t, err, bucket.ErrUnavailable)
}

func testStalls(t *testing.T, s *bucketserver.Server, patient *bucket.Bucket) {
	ctx, data := t.Context(), noise(1000)
	b := s.Open(t, "stalls", bucket.Impatient(time.Second))
	must.Do(patient.Put(ctx, "x", data))
	for _, fault := range []bucketserver.Fault{bucketserver.Stall, bucketserver.StallMidway} {
		s.Inject(firstTime(fault))
		if !bytes.Equal(must.Get(b.Get(ctx, "x")), data) || len(must.Get(b.List(ctx, ""))) != 1 {
			t.Fatalf("fault %d spoiled an answer", fault)
		}
	}
	s.Inject(always(bucketserver.Stall))
	expect(t, b.Put(ctx, "x", data), bucket.ErrUnavailable)
}

func testIgnoredCondition(t *testing.T, s *bucketserver.Server, b *bucket.Bucket) {
	s.Inject(always(bucketserver.IgnoreCondition))
	expect(t, b.Create(t.Context(), "x", nil), bucket.ErrUnconditional)
	_, err := b.Stat(t.Context(), "x")
	expect(t, err, fs.ErrNotExist)
}

func testReplaced(t *testing.T, s *bucketserver.Server, b *bucket.Bucket) {
	ctx := t.Context()
	must.Do(b.Put(ctx, "x", noise(1000)))
	s.Inject(always(bucketserver.Cut))
	r := must.Get(b.Read(ctx, "x", 0, -1))
	defer r.Close()
	s.Inject(nil)
	must.Do(b.Put(ctx, "x", make([]byte, 1000)))
	_, err := io.ReadAll(r)
	expect(t, err, bucket.ErrChanged)
}

func testLeftovers(t *testing.T, _ *bucketserver.Server, b *bucket.Bucket) {
	ctx := t.Context()
	inside, outside := b.Upload(ctx, "in/x"), b.Upload(ctx, "out/x")
	must.Get(inside.Write(noise(9 << 20)))
	must.Get(outside.Write(noise(9 << 20)))
	must.Do(b.AbortUploads(ctx, "in/", time.Now().Add(time.Hour)))
	expect(t, inside.Close(), bucket.ErrUnavailable)
	must.Do(outside.Close())
}

func testSettings(t *testing.T, s *bucketserver.Server, _ *bucket.Bucket) {
	ctx := t.Context()
	_, err := bucket.Open(ctx, "s3://missing/x")
	expect(t, err, bucket.ErrNoBucket)
	for _, secret := range []string{"wrong", ""} {
		t.Setenv("AWS_SECRET_ACCESS_KEY", secret)
		_, err = bucket.Open(ctx, s.URL("x"))
		expect(t, err, bucket.ErrDenied)
	}
	file := filepath.Join(t.TempDir(), "config")
	must.Do(os.WriteFile(file, fmt.Appendf(nil, "[profile lake]\naws_access_key_id = %s\naws_secret_access_key = %s\n", bucketserver.KeyID, bucketserver.Secret), 0o600))
	t.Setenv("AWS_CONFIG_FILE", file)
	t.Setenv("AWS_PROFILE", "lake")
	must.Get(bucket.Open(ctx, s.URL("x")))
}
