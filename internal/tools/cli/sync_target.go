package cli

import (
	"cmp"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/internal/tools/mirror"
	"github.com/quarrytide/tidemark/internal/tools/mirror/folder"
)

// target returns the place that sync's first argument names. It opens nothing yet.
func (s *syncCommand) target(_ *cobra.Command, location string, notify func(string)) (mirror.Target, error) {
	if !looksRemote(location) {
		return s.folderTarget(location, notify)
	}
	scheme, _, _ := strings.Cut(location, ":") // the rest may have a password
	return nil, usageErrorf("sync cannot write to a location that begins with %q: it takes a folder, and if this is one, begin it with ./", scheme+":")
}

func (s *syncCommand) folderTarget(dir string, notify func(string)) (mirror.Target, error) {
	options := folder.Options{Format: cmp.Or(s.format, "parquet"), Zstd: s.zstd, Keep: s.keep, Adopt: s.adopt, Notify: notify}
	if options.Format == "parquet" && s.zstd {
		return nil, usageErrorf("Parquet is compressed already: --zstd needs --format csv or ndjson")
	}
	if s.keep < 1 {
		return nil, usageErrorf("--keep must be at least 1")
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
