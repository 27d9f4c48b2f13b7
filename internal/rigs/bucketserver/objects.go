package bucketserver

// These reach the store itself, as somebody else would, so a parallel test may use them. They panic if they fail.

import (
	"bytes"
	"context"
	"io"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func clientOf(endpoint string) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &endpoint, UsePathStyle: true, Region: "us-east-1", RetryMaxAttempts: 1,
		Credentials: credentials.NewStaticCredentialsProvider(KeyID, Secret, ""),
	})
}

// Keys lists the objects that begin with a prefix.
func (s *Server) Keys(prefix string) (keys []string) {
	for pages := s3.NewListObjectsV2Paginator(clientOf(s.Direct), &s3.ListObjectsV2Input{Bucket: new(Name), Prefix: &prefix}); pages.HasMorePages(); {
		for _, o := range must.Get(pages.NextPage(context.Background())).Contents {
			keys = append(keys, *o.Key)
		}
	}
	return keys
}

// Get returns an object.
func (s *Server) Get(key string) []byte {
	body := must.Get(clientOf(s.Direct).GetObject(context.Background(), &s3.GetObjectInput{Bucket: new(Name), Key: &key})).Body
	defer body.Close()
	return must.Get(io.ReadAll(body))
}

// Put makes or replaces an object.
func (s *Server) Put(key string, data []byte) {
	must.Get(clientOf(s.Direct).PutObject(context.Background(), &s3.PutObjectInput{Bucket: new(Name), Key: &key, Body: bytes.NewReader(data)}))
}

// Delete removes objects.
func (s *Server) Delete(keys ...string) {
	for _, key := range keys {
		must.Get(clientOf(s.Direct).DeleteObject(context.Background(), &s3.DeleteObjectInput{Bucket: new(Name), Key: &key}))
	}
}

// Uploads counts those that are unfinished.
func (s *Server) Uploads() int {
	return len(must.Get(clientOf(s.Direct).ListMultipartUploads(context.Background(), &s3.ListMultipartUploadsInput{Bucket: new(Name)})).Uploads)
}

// BeginUpload leaves an unfinished one, as a process does that is killed.
func (s *Server) BeginUpload(key string) {
	must.Get(clientOf(s.Direct).CreateMultipartUpload(context.Background(), &s3.CreateMultipartUploadInput{Bucket: new(Name), Key: &key}))
}
