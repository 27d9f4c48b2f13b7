package bucket

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io/fs"
	"net/http"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const (
	// probeName is an empty object that stays, so that later runs need one request to try the store. Listings leave it out.
	probeName = ".tidemark-probe"
	// markKey names a random value in an object's metadata, by which a writer whose answer was lost knows its own object.
	markKey = "tidemark-write"
)

// unhashed saves a pass of SHA-256 over the body. The signature covers its MD5 instead.
var unhashed = s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)

func md5Of(data []byte) *string {
	sum := md5.Sum(data)
	return new(base64.StdEncoding.EncodeToString(sum[:]))
}

func newMark() map[string]string { return map[string]string{markKey: rand.Text()} }

// hasMark reports whether an object is the one that was written with a mark.
func (b *Bucket) hasMark(ctx context.Context, name string, mark map[string]string) (bool, error) {
	out, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: b.name, Key: b.key(name)})
	if statusOf(err) == http.StatusNotFound {
		return false, nil
	}
	return err == nil && out.Metadata[markKey] == mark[markKey], b.explain(ctx, "looking for", name, err)
}

func (b *Bucket) put(ctx context.Context, in *s3.PutObjectInput, data []byte) error {
	in.Bucket, in.Body, in.ContentMD5 = b.name, bytes.NewReader(data), md5Of(data)
	_, err := b.client.PutObject(ctx, in, unhashed)
	return err
}

// Put makes or replaces an object.
func (b *Bucket) Put(ctx context.Context, name string, data []byte) error {
	err := b.put(ctx, &s3.PutObjectInput{Key: b.key(name)}, data)
	return b.explain(ctx, "writing", name, err)
}

// Create makes an object, unless there is one of that name: then the error wraps [fs.ErrExist]. Of several calls at once, only one succeeds, even if their bytes are the same.
func (b *Bucket) Create(ctx context.Context, name string, data []byte) error {
	if err := b.CheckConditions(ctx); err != nil {
		return err
	}
	mark := newMark()
	err := b.put(ctx, &s3.PutObjectInput{Key: b.key(name), IfNoneMatch: new("*"), Metadata: mark}, data)
	if statusOf(err) != http.StatusPreconditionFailed {
		return b.explain(ctx, "writing", name, err)
	}
	if own, err := b.hasMark(ctx, name, mark); own || err != nil {
		return err
	}
	return fmt.Errorf("writing %s: %w", b.URL(name), fs.ErrExist)
}

// CheckConditions returns [ErrUnconditional] unless the store refuses to create an object twice. Create calls it, and a caller may do so before it begins long work.
func (b *Bucket) CheckConditions(ctx context.Context) error {
	if b.conditional.Load() {
		return nil
	}
	for range 2 {
		err := b.put(ctx, &s3.PutObjectInput{Key: &b.probe, IfNoneMatch: new("*")}, nil)
		if statusOf(err) == http.StatusPreconditionFailed {
			b.conditional.Store(true)
			return nil
		} else if err != nil && statusOf(err) != http.StatusNotImplemented {
			return b.explain(ctx, "writing to", "", err)
		}
	}
	return fmt.Errorf("%s: %w", b.URL(""), ErrUnconditional)
}
