package bucket

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"
)

const (
	firstPartBytes = 8 << 20
	partsAtOnce    = 4
	// abortTime bounds the cleaning up after a failure. What it misses is left to AbortUploads.
	abortTime = 5 * time.Second
)

var errEnded = errors.New("the upload has ended")

// partBytes returns the size of a part, counted from 0. They grow, so that the 10,000 that an object may have hold 8 TiB.
func partBytes(part int) int { return firstPartBytes << (part / 1000) }

// Upload is an object that is being written, of a length that need not be known. It holds five parts in memory, which is 40 MiB for the first 8 GiB.
// It is not safe for concurrent use.
type Upload struct {
	ctx    context.Context
	bucket *Bucket
	name   string
	mark   map[string]string
	id     *string // nil while all fits in one part, and once the store has nothing to clean up
	err    error

	filling []byte
	spare   chan []byte
	parts   []*types.CompletedPart
	senders *errgroup.Group
	sending context.Context
	stop    context.CancelFunc
}

// Upload begins to make or replace an object. The caller must call Close or Abort, and may defer Abort.
func (b *Bucket) Upload(ctx context.Context, name string) *Upload {
	u := &Upload{ctx: ctx, bucket: b, name: name, mark: newMark(), spare: make(chan []byte, partsAtOnce+1)}
	ctx, u.stop = context.WithCancel(ctx)
	u.senders, u.sending = errgroup.WithContext(ctx)
	u.senders.SetLimit(partsAtOnce)
	return u
}

func (u *Upload) Write(p []byte) (written int, _ error) {
	for len(p) > 0 && u.err == nil {
		room := partBytes(len(u.parts)) - len(u.filling)
		if room == 0 {
			u.err = u.sendPart()
			continue
		}
		n := min(room, len(p))
		u.filling, p, written = append(u.filling, p[:n]...), p[n:], written+n
	}
	return written, u.err
}

// sendPart starts to send what has been filled, as soon as a sender is free.
func (u *Upload) sendPart() error {
	b := u.bucket
	if u.id == nil {
		out, err := b.client.CreateMultipartUpload(u.ctx, &s3.CreateMultipartUploadInput{Bucket: b.name, Key: b.key(u.name), Metadata: u.mark})
		if err != nil {
			return b.explain(u.ctx, "writing", u.name, err)
		}
		u.id = out.UploadId
	}
	data, part := u.filling, &types.CompletedPart{PartNumber: new(int32(len(u.parts) + 1))}
	u.parts = append(u.parts, part)
	u.senders.Go(func() error {
		in := &s3.UploadPartInput{Bucket: b.name, Key: b.key(u.name), UploadId: u.id, PartNumber: part.PartNumber, Body: bytes.NewReader(data), ContentMD5: md5Of(data)}
		out, err := b.client.UploadPart(u.sending, in, unhashed)
		if err != nil {
			return b.explain(u.sending, "writing", u.name, err)
		}
		part.ETag = out.ETag
		u.spare <- data[:0]
		return nil
	})
	select {
	case u.filling = <-u.spare:
	default:
		u.filling = make([]byte, 0, partBytes(len(u.parts)))
	}
	return context.Cause(u.sending)
}

// Close makes the object appear, whole.
func (u *Upload) Close() error {
	defer u.Abort()
	if u.err != nil {
		return u.err
	} else if u.id == nil {
		return u.bucket.Put(u.ctx, u.name, u.filling)
	}
	if err := u.sendPart(); err != nil {
		return err
	}
	if err := u.senders.Wait(); err != nil {
		return err
	}
	return u.complete()
}

func (u *Upload) complete() error {
	b, whole := u.bucket, &types.CompletedMultipartUpload{}
	for _, part := range u.parts {
		whole.Parts = append(whole.Parts, *part)
	}
	_, err := b.client.CompleteMultipartUpload(u.ctx, &s3.CompleteMultipartUploadInput{Bucket: b.name, Key: b.key(u.name), UploadId: u.id, MultipartUpload: whole})
	if codeOf(err) == "NoSuchUpload" { // the answer to an earlier attempt may have been lost
		if own, _ := b.hasMark(u.ctx, u.name, u.mark); own {
			err = nil
		}
	}
	if err == nil {
		u.id = nil
	}
	return b.explain(u.ctx, "writing", u.name, err)
}

// Abort discards what has been written, unless Close has succeeded.
func (u *Upload) Abort() {
	u.stop()
	_ = u.senders.Wait() // Write or Close has reported it, or nobody cares
	if u.id != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(u.ctx), abortTime)
		defer cancel()
		_ = u.bucket.abort(ctx, u.bucket.key(u.name), u.id) // see abortTime
	}
	u.id, u.filling, u.spare, u.err = nil, nil, nil, errEnded
}

func (b *Bucket) abort(ctx context.Context, key, id *string) error {
	_, err := b.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: b.name, Key: key, UploadId: id})
	if codeOf(err) == "NoSuchUpload" {
		return nil
	}
	return err
}

// AbortUploads discards the unfinished uploads under a prefix that began before some time, by the store's clock, or at a time that the store does not give.
// A process that is killed leaves them. They are in no listing, but are charged for.
func (b *Bucket) AbortUploads(ctx context.Context, prefix string, before time.Time) error {
	for pages := s3.NewListMultipartUploadsPaginator(b.client, &s3.ListMultipartUploadsInput{Bucket: b.name, Prefix: b.key(prefix)}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return b.explain(ctx, "listing the unfinished uploads of", prefix, err)
		}
		for _, upload := range page.Uploads {
			if !aws.ToTime(upload.Initiated).Before(before) {
				continue
			}
			if err := b.abort(ctx, upload.Key, upload.UploadId); err != nil {
				return b.explain(ctx, "discarding an unfinished upload of", prefix, err)
			}
		}
	}
	return nil
}
