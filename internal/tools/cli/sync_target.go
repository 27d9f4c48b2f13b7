package cli

import (
	"cmp"
	"net/url"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/internal/system/bucket"
	"github.com/quarrytide/tidemark/internal/tools/mirror"
	"github.com/quarrytide/tidemark/internal/tools/mirror/folder"
	"github.com/quarrytide/tidemark/internal/tools/mirror/lake"
	"github.com/quarrytide/tidemark/internal/tools/mirror/postgres"
)

// connectionString matches libpq's other way to name a database, which would otherwise become a folder with a password in its name.
var connectionString = regexp.MustCompile(`^\s*(host|hostaddr|port|dbname|user|password|service|sslmode)\s*=`)

// target returns the place that sync's first argument names. It opens nothing yet.
func (s *syncCommand) target(cmd *cobra.Command, location string, notify func(string)) (mirror.Target, error) {
	if connectionString.MatchString(location) {
		return nil, usageErrorf("sync takes PostgreSQL as a URL, such as postgres://USER@HOST/DATABASE; if this is a folder, begin it with ./")
	} else if !looksRemote(location) {
		return s.folderTarget(location, notify)
	}
	scheme, _, _ := strings.Cut(location, ":") // the rest may have a password
	if strings.HasPrefix(location, "postgres://") || strings.HasPrefix(location, "postgresql://") {
		return s.postgresTarget(cmd, location, notify)
	} else if bucket.IsURL(location) {
		return s.lakeTarget(location, notify)
	}
	return nil, usageErrorf("sync cannot write to a location that begins with %q: it takes postgres://..., s3://... or a folder, and if this is one, begin it with ./", scheme+":")
}

func (s *syncCommand) postgresTarget(cmd *cobra.Command, location string, notify func(string)) (mirror.Target, error) {
	for _, flag := range []string{"format", "zstd", "keep"} {
		if cmd.Flags().Changed(flag) {
			return nil, usageErrorf("--%s is for a folder, and not for PostgreSQL", flag)
		}
	}
	target, err := postgres.New(location, postgres.Options{Adopt: s.adopt, Notify: notify})
	if err != nil {
		return nil, usageErrorf("%v", err)
	}
	return target, nil
}

func (s *syncCommand) lakeTarget(location string, notify func(string)) (mirror.Target, error) {
	if err := bucket.CheckURL(location); err != nil {
		return nil, usageErrorf("%v", err)
	} else if s.zstd || s.format != "" && s.format != "parquet" {
		return nil, usageErrorf("a bucket gets Delta tables, which are Parquet: --zstd and other formats are for a folder")
	}
	return lake.New(location, lake.Options{Adopt: s.adopt, Notify: notify, FileBytes: int64(s.fileSize)}), nil
}

func (s *syncCommand) folderTarget(dir string, notify func(string)) (mirror.Target, error) {
	options := folder.Options{Format: cmp.Or(s.format, "parquet"), Zstd: s.zstd, Adopt: s.adopt, Notify: notify}
	if options.Format == "parquet" && s.zstd {
		return nil, usageErrorf("Parquet is compressed already: --zstd needs --format csv or ndjson")
	}
	if dir == "-" {
		return nil, usageErrorf("sync cannot write to stdout: use pull -o -")
	}
	return folder.New(dir, options), nil
}

// withoutSecrets returns a location as it may be printed: a URL loses its user, password and parameters.
func withoutSecrets(location string) string {
	if !looksRemote(location) {
		return location
	}
	u, err := url.Parse(location)
	if err != nil {
		scheme, _, _ := strings.Cut(location, ":")
		return scheme + ":"
	}
	return (&url.URL{Scheme: u.Scheme, Host: u.Host, Path: u.Path}).String()
}
