package base

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// ParseURL reads the URL of a node, or of a proxy in front of some nodes. The paths of calls are appended to it.
// The result has no final slash, and its path needs no escaping, so that no proxy can encode it differently.
func ParseURL(raw string) (*url.URL, error) {
	u, err := url.Parse(strings.TrimRight(raw, "/"))
	if err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Hostname() == "" || u.User != nil || strings.ContainsAny(raw, "?#") {
		return nil, fmt.Errorf("%q is not a node URL, such as https://db1.example.com:7400 or https://example.com/tidemark", raw)
	}
	unclean := func(segment string) bool { return segment == "" || segment == "." || segment == ".." }
	if slices.ContainsFunc(strings.Split(u.Path, "/")[1:], unclean) || u.EscapedPath() != u.Path {
		return nil, fmt.Errorf("the path of %q must have no empty or dot segments, and no characters that need escaping", raw)
	}
	return u, nil
}
