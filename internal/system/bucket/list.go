package bucket

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"
)

const deletionsAtOnce = 16

// Object describes one.
type Object struct {
	Name string
	Size int64
	// Modified is by the store's clock. For an object of several parts it may be when their upload began.
	Modified time.Time
	// ETag changes whenever the bytes do. It has no quotes.
	ETag string
}

func unquoted(etag *string) string { return strings.Trim(aws.ToString(etag), `"`) }

// Stat describes an object.
func (b *Bucket) Stat(ctx context.Context, name string) (Object, error) {
	out, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: b.name, Key: b.key(name)})
	if err != nil {
		return Object{}, b.explain(ctx, "looking for", name, err)
	}
	return Object{name, aws.ToInt64(out.ContentLength), aws.ToTime(out.LastModified), unquoted(out.ETag)}, nil
}

// List returns the objects whose names begin with a prefix, at any depth, in the order of their names.
func (b *Bucket) List(ctx context.Context, prefix string) ([]Object, error) {
	return b.ListAfter(ctx, prefix, "")
}

// ListAfter is like List, but leaves out the names up to and including after.
func (b *Bucket) ListAfter(ctx context.Context, prefix, after string) (objects []Object, _ error) {
	in := &s3.ListObjectsV2Input{}
	if after != "" {
		in.StartAfter = b.key(after)
	}
	err := b.eachPage(ctx, prefix, in, func(page *s3.ListObjectsV2Output) {
		for _, o := range page.Contents {
			name := strings.TrimPrefix(aws.ToString(o.Key), b.prefix)
			if name > after && !strings.HasSuffix(name, "/") && path.Base(name) != probeName { // some tools mark folders with empty objects
				objects = append(objects, Object{name, aws.ToInt64(o.Size), aws.ToTime(o.LastModified), unquoted(o.ETag)})
			}
		}
	})
	slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Name, b.Name) }) // stores that keep folders list in another order
	return objects, err
}

// Folders returns, in order, the names of the folders that begin with a prefix and have no slash after it. They do not end in a slash.
// Some stores go on listing a folder that has been emptied.
func (b *Bucket) Folders(ctx context.Context, prefix string) (folders []string, _ error) {
	err := b.eachPage(ctx, prefix, &s3.ListObjectsV2Input{Delimiter: new("/")}, func(page *s3.ListObjectsV2Output) {
		for _, p := range page.CommonPrefixes {
			folders = append(folders, strings.TrimSuffix(strings.TrimPrefix(aws.ToString(p.Prefix), b.prefix), "/"))
		}
	})
	slices.Sort(folders)
	return folders, err
}

func (b *Bucket) eachPage(ctx context.Context, prefix string, in *s3.ListObjectsV2Input, each func(*s3.ListObjectsV2Output)) error {
	in.Bucket, in.Prefix = b.name, b.key(prefix)
	for pages := s3.NewListObjectsV2Paginator(b.client, in); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return b.explain(ctx, "listing", prefix, err)
		}
		each(page)
	}
	return nil
}

// Delete removes objects, in any order. They need not exist. It sends a request for each, since stores disagree on the request for many.
func (b *Bucket) Delete(ctx context.Context, names ...string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(deletionsAtOnce)
	for _, name := range names {
		group.Go(func() error {
			_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: b.name, Key: b.key(name)})
			err = b.explain(ctx, "deleting", name, err)
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		})
	}
	return group.Wait()
}
