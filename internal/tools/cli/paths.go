package cli

import (
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quarrytide/tidemark/internal/system/bucket"
)

// localColons matches the colons that local names have: those of a time of day, and one before a space, as in a title.
var localColons = regexp.MustCompile(`\d(:[0-5]\d){1,2}(\D|$)|:\s`)

// looksRemote reports whether other tools would take a path for a place on another machine, as they do s3://bucket, remote: and host:9000/folder.
// That is so if it has any other colon before its first slash.
func looksRemote(path string) bool {
	first, _, _ := strings.Cut(path, "/")
	return strings.Contains(localColons.ReplaceAllString(first, ""), ":")
}

// takesPaths matches the usage line of a command whose arguments include paths.
var takesPaths = regexp.MustCompile(`\b(FILE|DIR|FOLDER|LOCATION)\b`)

// refuseURLs keeps a location that looks like a URL from being taken for a local path. It goes by the command's own help,
// so it covers every flag whose value is called a file or a folder, and the arguments of every command that names one.
func refuseURLs(cmd *cobra.Command, args []string) error {
	var paths []string
	takes := "only local paths"
	if takesPaths.MatchString(cmd.Use) {
		paths = append(paths, args...)
	}
	if strings.Contains(cmd.Use, "LOCATION") {
		paths, takes = slices.DeleteFunc(paths, bucket.IsURL), "only local paths, and s3://bucket/prefix as its LOCATION"
	}
	cmd.Flags().Visit(func(f *pflag.Flag) {
		if kind, _ := pflag.UnquoteUsage(f); kind == "file" || kind == "folder" {
			paths = append(paths, f.Value.String())
		}
	})
	for _, path := range paths {
		if looksRemote(path) {
			scheme, _, _ := strings.Cut(path, ":") // the rest may have a password
			return usageErrorf("a location that begins with %q looks like a URL, and this command takes %s: "+
				"if it is one, begin it with ./", scheme+":", takes)
		}
	}
	return nil
}
