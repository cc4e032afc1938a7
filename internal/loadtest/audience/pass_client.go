package audience

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/support/hedge"
)

// passClient requests passes from one gateway over keep-alive connections, on the caller's goroutine. An
// http.Transport switches between three goroutines for each request. See journal/generator-speed.md.
type passClient struct {
	// address is the gateway's host and port.
	address   string
	region    int
	tlsConfig *tls.Config
	// slots has one item for each request in progress.
	slots chan struct{}

	mutex           sync.Mutex
	idleConnections []*passConnection
}

type passConnection struct {
	net.Conn
	reader *bufio.Reader
}

// fetchPass takes at most backendTimeout. It is safe for concurrent use.
func (c *passClient) fetchPass(show, token string) (*control.PassDocument, error) {
	deadline := time.Now().Add(backendTimeout)
	request := fmt.Appendf(nil,
		"POST /v1/shows/%s/passes HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Length: 0\r\n\r\n",
		show, c.address, token)
	for {
		connection, isReused, err := c.acquireConnection(deadline)
		if err != nil {
			return nil, err
		}
		response, body, err := connection.sendRequest(request, deadline)
		if err != nil {
			_ = connection.Close()
			if isReused && time.Now().Before(deadline) {
				continue // The gateway may have closed the idle connection.
			}
			return nil, err
		}
		c.releaseConnection(connection)
		if response.StatusCode != http.StatusOK {
			err = fmt.Errorf("gateway %s returned status %s, expected 200", c.address, response.Status)
			return nil, hedge.MarkFinalStatus(err, response.StatusCode)
		}
		return control.ParsePassDocument(body)
	}
}

func (c *passClient) acquireConnection(deadline time.Time) (connection *passConnection, isReused bool, err error) {
	c.mutex.Lock()
	if count := len(c.idleConnections); count > 0 {
		connection = c.idleConnections[count-1]
		c.idleConnections = c.idleConnections[:count-1]
	}
	c.mutex.Unlock()
	if connection != nil {
		return connection, true, nil
	}
	conn, err := tls.DialWithDialer(&net.Dialer{Deadline: deadline}, "tcp", c.address, c.tlsConfig)
	if err != nil {
		return nil, false, err
	}
	return &passConnection{conn, bufio.NewReader(conn)}, false, nil
}

func (c *passClient) releaseConnection(connection *passConnection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.idleConnections = append(c.idleConnections, connection)
}

// sendRequest returns the response and its body.
func (c *passConnection) sendRequest(request []byte, deadline time.Time) (*http.Response, []byte, error) {
	if err := c.SetDeadline(deadline); err != nil {
		return nil, nil, err
	}
	if _, err := c.Write(request); err != nil {
		return nil, nil, err
	}
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return response, body, err
}
