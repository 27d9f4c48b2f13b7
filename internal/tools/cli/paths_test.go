package cli

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestALocationThatLooksLikeAURLIsNeverTakenForALocalPath(t *testing.T) {
	cluster, _ := useFakeCluster(t)
	for _, location := range []string{"s3://bucket/lake/", "s3:/bucket/", "S3A://b", "file:///tmp/x", "remote:lake/", "ann@db1:/lake", "jdbc:postgresql://ann:hunter2@db1/x",
		"drive:", "ann@db1:", "minio:9000/bucket", "10.0.0.15:9000/bucket", "10.0.0.15:80/bucket", "s3:2027-backups", "remote:01/"} {
		for _, line := range []string{
			"pull ledger -o @", "pull ledger -o x --base @", "pull ledger -o x --base x --changes @", "backup @", "restore @", "verify @", "load ledger @",
			"tables create @", "ranges rescue x @", "dev --dir @", "node --dir @", "bench --json-file @",
		} {
			if strings.HasPrefix(location, "s3://") && slices.Contains([]string{"backup @", "restore @", "verify @"}, line) {
				continue // that is a bucket
			}
			_, stderr := runLine(t, exitUsage, strings.Replace(line, "@", location, 1))
			if !strings.Contains(stderr, "looks like a URL") || strings.Contains(stderr, "hunter2") {
				t.Errorf("%s, with %s, printed %q", line, location, stderr)
			}
		}
	}
	if left, _ := filepath.Glob("*"); len(left) > 0 || len(cluster.Exports()) > 0 {
		t.Errorf("it made the files %v and %d exports", left, len(cluster.Exports()))
	}
}

func TestALocalPathMayHaveAColon(t *testing.T) {
	_, want := useFakeCluster(t)
	for _, path := range []string{"./s3:copy", "ledger-2027-01-10T02:00.ndjson", "2027-01-10T02:00:59+01:00", "at-2:30.ndjson", "ledger.02:00", "ledger.20270110.02:00", "2027-01-10T02:00:59.123+01:00"} {
		runLine(t, exitOK, "pull ledger -o "+path)
		if got, err := os.ReadFile(path); err != nil || string(got) != string(want) {
			t.Errorf("%s has %d of %d bytes: %v", path, len(got), len(want), err)
		}
	}
}
