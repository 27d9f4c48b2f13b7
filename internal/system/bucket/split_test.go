package bucket

import (
	"strings"
	"testing"
)

func TestLocations(t *testing.T) {
	for location, want := range map[string]string{"s3://b": "b ", "S3://b/": "b ", "s3://b/x": "b x/", "s3://b/x y/%41?//": "b x y/%41?/"} {
		if name, prefix, err := split(location); err != nil || name+" "+prefix != want {
			t.Errorf("%s: got %q, %q and %v", location, name, prefix, err)
		}
	}
	for _, location := range []string{"", "b/x", "s3://", "s3:///x", "s3://id:hunter2@b/x", "s3://b//x", "s3://b/x/../y"} {
		if _, _, err := split(location); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: got %v", location, err)
		}
	}
}
