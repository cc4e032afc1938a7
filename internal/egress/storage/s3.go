package storage

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/url"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/liverelay/liverelay/internal/support/fileio"
)

// maxIdleConnections covers the concurrent uploads and index reads of one server.
const maxIdleConnections = 128

// S3Options locates a bucket.
type S3Options struct {
	// URL is scheme://endpoint/bucket, with an optional prefix of all keys after it.
	URL    string
	Region string
	Key    S3Key
}

// S3Key signs requests.
type S3Key struct{ ID, Secret string }

// LoadS3Key reads a file with the line ACCESS_KEY_ID:SECRET_ACCESS_KEY.
func LoadS3Key(path string) (S3Key, error) {
	text, err := fileio.ReadText(path)
	if err != nil {
		return S3Key{}, err
	}
	id, secret, _ := strings.Cut(strings.TrimSpace(string(text)), ":")
	if id == "" || secret == "" || len(strings.Fields(id+secret)) != 1 {
		return S3Key{}, fmt.Errorf("%s has another form than the one line ACCESS_KEY_ID:SECRET_ACCESS_KEY", path)
	}
	return S3Key{id, secret}, nil
}

// S3 is a Storage in a bucket of an S3-compatible service.
type S3 struct {
	client         *minio.Client
	bucket, prefix string
}

// OpenS3 does no I/O, so that a server can start while the service is down.
func OpenS3(options S3Options) (*S3, error) {
	location, err := url.Parse(options.URL)
	if err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(location.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = maxIdleConnections
	s := &S3{}
	s.bucket, s.prefix, _ = strings.Cut(strings.Trim(location.Path, "/")+"/", "/")
	s.client, err = minio.New(location.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(options.Key.ID, options.Key.Secret, ""),
		Secure: location.Scheme == "https", Region: options.Region, Transport: transport,
		MaxRetries: 2, // Callers repeat what must not be lost.
	})
	return s, err
}

// Put implements Storage. The service verifies the MD5 of data.
func (s *S3) Put(ctx context.Context, key string, data []byte) error {
	_, err := s.client.PutObject(ctx, s.bucket, s.prefix+key, bytes.NewReader(data), int64(len(data)),
		minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true, SendContentMd5: true})
	return err
}

// Get implements Storage.
func (s *S3) Get(ctx context.Context, key string) ([]byte, error) {
	body, info, _, err := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, s.prefix+key, minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, fmt.Errorf("%s: %w", key, ErrNotFound)
	} else if err != nil {
		return nil, err
	}
	defer body.Close()
	if info.Size < 0 {
		return io.ReadAll(body)
	}
	data := make([]byte, info.Size)
	_, err = io.ReadFull(body, data)
	return data, err
}

func (s *S3) listObjects(ctx context.Context, directory string, isRecursive bool) (objects []Object, _ error) {
	options := minio.ListObjectsOptions{Prefix: s.prefix + directory + "/", Recursive: isRecursive}
	for info := range s.client.ListObjectsIter(ctx, s.bucket, options) {
		if info.Err != nil {
			return nil, info.Err
		}
		objects = append(objects, Object{strings.TrimPrefix(info.Key, s.prefix), info.Size, info.ETag})
	}
	return objects, ctx.Err() // The iterator ends silently with ctx.
}

// List implements Storage.
func (s *S3) List(ctx context.Context, directory string) ([]Object, error) {
	return s.listObjects(ctx, directory, true)
}

// ListDirectories implements Storage.
func (s *S3) ListDirectories(ctx context.Context, directory string) (names []string, _ error) {
	objects, err := s.listObjects(ctx, directory, false)
	for _, object := range objects {
		if strings.HasSuffix(object.Key, "/") {
			names = append(names, path.Base(object.Key))
		}
	}
	return names, err
}

// Delete implements Storage.
func (s *S3) Delete(ctx context.Context, keys ...string) error {
	results, err := s.client.RemoveObjectsWithIter(ctx, s.bucket, func(yield func(minio.ObjectInfo) bool) {
		for _, key := range keys {
			if !yield(minio.ObjectInfo{Key: s.prefix + key}) {
				return
			}
		}
	}, minio.RemoveObjectsOptions{})
	if err != nil {
		return err
	}
	for result := range results {
		if result.Err != nil {
			return result.Err
		}
	}
	return ctx.Err()
}
