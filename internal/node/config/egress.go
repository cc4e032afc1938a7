package config

import (
	"io/fs"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// Egress configures the egress role.
type Egress struct {
	Listen             Address `yaml:"listen"`
	TLSCertificateFile string  `yaml:"tls_certificate_file,omitempty"`
	TLSKeyFile         string  `yaml:"tls_key_file,omitempty"`
	// PlainHTTP needs no certificate. It is off because requests carry tokens; turn it on behind a
	// proxy that terminates TLS, or on loopback. See journal/configuration.md.
	PlainHTTP bool `yaml:"plain_http"`

	// The storage is either Directory, or the bucket at S3URL.
	Directory string `yaml:"directory,omitempty"`
	S3URL     string `yaml:"s3_url,omitempty"`
	S3Region  string `yaml:"s3_region,omitempty"`
	S3KeyFile string `yaml:"s3_key_file,omitempty"`
	// Retention bounds the storage. It is 0, which deletes nothing, because a deleted recording cannot be restored; set
	// it once you know how long replays are needed. See journal/configuration.md.
	Retention time.Duration `yaml:"retention"`
	// Regions are those whose origins' shows this region records. By default it records all, so that none is missed.
	Regions []string `yaml:"regions,omitempty"`

	MaxQueueMiB  int    `yaml:"max_queue_mib"`
	MaxLiveShows int    `yaml:"max_live_shows"`
	FFmpeg       string `yaml:"ffmpeg"`
}

// isBucketPath reports whether a URL's path has a bucket's name, and a prefix without the empty or dot segments that
// S3 services refuse.
func isBucketPath(path string) bool {
	path = strings.Trim(path, "/")
	bucket, _, _ := strings.Cut(path, "/")
	return s3utils.CheckValidBucketName(bucket) == nil && fs.ValidPath(path)
}

func (c *Config) validateEgress(v *validator) {
	egress := &c.Egress
	v.checkTLS("egress", egress.PlainHTTP, egress.TLSCertificateFile, egress.TLSKeyFile)
	v.require((egress.Directory == "") != (egress.S3URL == ""), "exactly one of egress.directory and egress.s3_url is required")
	if egress.S3URL != "" {
		location, err := url.Parse(egress.S3URL)
		v.require(err == nil && (location.Scheme == "https" || location.Scheme == "http") && location.Host != "" &&
			location.User == nil && location.RawQuery == "" && location.Fragment == "" && isBucketPath(location.Path),
			"egress.s3_url is invalid, expected https://ENDPOINT/BUCKET or https://ENDPOINT/BUCKET/PREFIX, or the same with http")
		v.require(egress.S3KeyFile != "", "egress.s3_key_file is required with egress.s3_url")
	}
	v.require(egress.Retention == 0 || egress.Retention >= time.Minute, "egress.retention is %s, expected 0s or at least 1m", egress.Retention)
	for _, name := range egress.Regions {
		v.require(name == c.Node.Region || slices.ContainsFunc(c.Regions, func(region Region) bool { return region.Name == name }),
			"egress.regions has %q, which is not in regions", name)
	}
	v.require(egress.MaxQueueMiB >= 1 && egress.MaxQueueMiB <= 1<<24, "egress.max_queue_mib is %d, expected 1 to %d", egress.MaxQueueMiB, 1<<24)
	v.require(egress.MaxLiveShows >= 1, "egress.max_live_shows is %d, expected at least 1", egress.MaxLiveShows)
}
