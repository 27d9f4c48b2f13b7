package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// Get returns a whole object.
func (b *Bucket) Get(ctx context.Context, name string) ([]byte, error) {
	r, err := b.Read(ctx, name, 0, -1)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	var whole bytes.Buffer
	_, err = whole.ReadFrom(r)
	return whole.Bytes(), err
}

// Read returns length bytes of an object from an offset, or all the rest if length is negative. It goes on where a connection was cut.
// If the object ends before those bytes do, the error wraps [io.ErrUnexpectedEOF].
func (b *Bucket) Read(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if length == 0 {
		return http.NoBody, nil
	}
	r := &reader{ctx: ctx, bucket: b, name: name, offset: offset, end: offset + length}
	if length < 0 {
		r.end = -1
	}
	if err := r.request(); err != nil {
		return nil, err
	}
	return r, nil
}

type reader struct {
	ctx         context.Context
	bucket      *Bucket
	name        string
	offset, end int64   // end is negative until it is known
	etag        *string // of the first answer
	body        io.ReadCloser
	fruitless   int // the answers in a row that were cut before their first byte
	err         error
}

// request asks for the bytes that have yet to be read.
func (r *reader) request() error {
	in := &s3.GetObjectInput{Bucket: r.bucket.name, Key: r.bucket.key(r.name)}
	if r.end >= 0 {
		in.Range = new(fmt.Sprintf("bytes=%d-%d", r.offset, r.end-1))
	} else if r.offset > 0 {
		in.Range = new(fmt.Sprintf("bytes=%d-", r.offset))
	}
	out, err := r.bucket.client.GetObject(r.ctx, in)
	if statusOf(err) == http.StatusRequestedRangeNotSatisfiable {
		return r.pastTheEnd()
	} else if err != nil {
		return r.bucket.explain(r.ctx, "reading", r.name, err)
	}
	if err := r.accept(out); err != nil {
		return errors.Join(fmt.Errorf("reading %s: %w", r.bucket.URL(r.name), err), out.Body.Close())
	}
	return nil
}

// pastTheEnd handles an offset at which the object has no byte. That is no error if all the rest is wanted, and there is none.
func (r *reader) pastTheEnd() error {
	if r.etag != nil {
		return fmt.Errorf("reading %s: %w", r.bucket.URL(r.name), ErrChanged)
	}
	object, err := r.bucket.Stat(r.ctx, r.name)
	if err != nil {
		return err
	} else if r.end >= 0 || object.Size != r.offset {
		return fmt.Errorf("reading %s: it has only %d bytes: %w", r.bucket.URL(r.name), object.Size, io.ErrUnexpectedEOF)
	}
	r.body, r.end = http.NoBody, r.offset
	return nil
}

// accept checks that an answer has the bytes that were asked for, of the object that the first answer had.
func (r *reader) accept(out *s3.GetObjectOutput) error {
	end := r.offset + aws.ToInt64(out.ContentLength)
	switch {
	case r.etag != nil && aws.ToString(out.ETag) != *r.etag:
		return ErrChanged
	case out.ContentLength == nil:
		return errors.New("the store gave no length")
	case r.offset > 0 && !strings.HasPrefix(aws.ToString(out.ContentRange), "bytes "+strconv.FormatInt(r.offset, 10)+"-"):
		return errors.New("the store ignored the range that was asked for")
	case end < r.end:
		return fmt.Errorf("it has only %d bytes: %w", end, io.ErrUnexpectedEOF)
	case r.end < 0:
		r.end = end
	}
	r.body, r.etag = out.Body, new(aws.ToString(out.ETag))
	return nil
}

func (r *reader) Read(p []byte) (n int, _ error) {
	for n == 0 && len(p) > 0 && r.err == nil {
		if r.offset == r.end {
			return 0, io.EOF
		}
		var err error
		n, err = r.body.Read(p[:min(int64(len(p)), r.end-r.offset)])
		r.offset += int64(n)
		if n > 0 {
			r.fruitless = 0
		}
		if err != nil && r.offset < r.end {
			r.err = r.resume(err)
		}
	}
	return n, r.err
}

func (r *reader) resume(cause error) error {
	_ = r.body.Close() // it has failed already
	r.fruitless++
	if r.ctx.Err() != nil {
		return context.Cause(r.ctx)
	} else if r.fruitless >= attempts {
		return fmt.Errorf("reading %s: %w: %s", r.bucket.URL(r.name), ErrUnavailable, cause.Error())
	}
	return r.request()
}

func (r *reader) Close() error { return r.body.Close() }
