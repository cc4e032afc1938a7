package main

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
)

// testShop has one live show, one recording, and an admin API that takes 10 ms and gives 503 until outageEnd.
type testShop struct {
	*shop
	t                      *testing.T
	seller, ann, bob, show string
	adminMutex             sync.Mutex
	outageEnd              time.Time
	accepted               []string // Cue IDs, or the last element of the path.
}

func runShop(t *testing.T, test func(*testShop)) {
	synctest.Test(t, func(t *testing.T) {
		s := &testShop{t: t}
		webhooks, _ := standardwebhooks.NewWebhookRaw([]byte("secret"))
		s.shop = &shop{sellerPassword: "password", sessionKey: []byte("key"), shows: map[string]*show{}, cluster: &cluster{
			tokenKey: ed25519.NewKeyFromSeed(make([]byte, 32)), webhooks: webhooks, client: http.Client{Transport: s},
		}}
		s.seller, s.ann, s.bob = s.createSession("Sam", "password"), s.createSession(strings.Repeat("<", 16), ""), s.createSession("Bob", "")
		s.show = s.requireStatus(200, s.seller, "POST /api/shows", `{"title": "Shoes"}`)["id"].(string)
		s.sendWebhook("show.live", 2)
		test(s)
		time.Sleep(time.Hour) // Ends all lots and posts.
	})
}

func (s *testShop) RoundTrip(request *http.Request) (*http.Response, error) {
	time.Sleep(10 * time.Millisecond)
	s.adminMutex.Lock()
	defer s.adminMutex.Unlock()
	if request.Method == http.MethodGet {
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"recordings": [{"id": "1"}]}`))}, nil
	} else if time.Now().Before(s.outageEnd) {
		return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
	}
	cue := struct {
		ID   string
		Data json.RawMessage
	}{ID: path.Base(request.URL.Path)}
	if err := json.NewDecoder(request.Body).Decode(&cue); len(cue.Data) > 512 {
		s.t.Errorf("data has %d bytes, expected at most 512: %v", len(cue.Data), err)
	}
	s.accepted = append(s.accepted, cue.ID)
	return &http.Response{StatusCode: http.StatusNoContent, Body: io.NopCloser(http.NoBody)}, nil
}

// requireStatus replaces SHOW in endpoint, and returns the answer if it is a JSON object.
func (s *testShop) requireStatus(expected int, session, endpoint, body string) (answer map[string]any) {
	s.t.Helper()
	_ = json.Unmarshal(s.requireBody(expected, session, endpoint, body), &answer)
	return answer
}

func (s *testShop) requireBody(expected int, session, endpoint, body string) []byte {
	s.t.Helper()
	method, target, _ := strings.Cut(strings.Replace(endpoint, "SHOW", "/api/shows/"+s.show, 1), " ")
	request, response := httptest.NewRequest(method, target, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+session)
	if s.newHandler().ServeHTTP(response, request); response.Code != expected {
		s.t.Fatalf("%s %s: status = %d, expected %d: %s", endpoint, body, response.Code, expected, response.Body)
	}
	return response.Body.Bytes()
}

func (s *testShop) createSession(name, password string) string {
	return s.requireStatus(200, "", "POST /api/sessions", fmt.Sprintf(`{"name": %q, "password": %q}`, name, password))["session"].(string)
}

func (s *testShop) sendWebhook(eventType string, sequence int) {
	body := fmt.Sprintf(`{"type": %q, "data": {"show": %q, "sequence": %d}}`, eventType, s.show, sequence)
	signature, _ := s.cluster.webhooks.Sign("id", time.Now(), []byte(body))
	request, response := httptest.NewRequest(http.MethodPost, "/webhooks", strings.NewReader(body)), httptest.NewRecorder()
	request.Header = http.Header{"Webhook-Id": {"id"}, "Webhook-Timestamp": {fmt.Sprint(time.Now().Unix())}, "Webhook-Signature": {signature}}
	if s.newHandler().ServeHTTP(response, request); response.Code != http.StatusOK {
		s.t.Fatalf("%s: status = %d, expected 200", eventType, response.Code)
	}
}

func (s *testShop) openTestLot() {
	s.requireStatus(200, s.seller, "POST SHOW/lots", fmt.Sprintf(`{"title": %q, "price": 10, "seconds": 10}`, strings.Repeat("<", 32)))
}

func (s *testShop) requireBid(expected int, session string, price any) {
	s.t.Helper()
	s.requireStatus(expected, session, "POST SHOW/lots/1/bids", fmt.Sprintf(`{"price": %v}`, price))
}

func (s *testShop) requirePostsAfter(delay time.Duration, expected ...string) {
	s.t.Helper()
	time.Sleep(delay)
	s.adminMutex.Lock()
	defer s.adminMutex.Unlock()
	if !slices.Equal(s.accepted, expected) {
		s.t.Fatalf("posts = %v, expected %v", s.accepted, expected)
	}
	s.accepted = nil
}

func TestOnlyTheShowsSellerRunsIt(t *testing.T) {
	runShop(t, func(s *testShop) {
		s.requireStatus(403, "", "POST /api/sessions", `{"name": "Eve", "password": "guess"}`)
		s.requireStatus(403, s.bob, "POST /api/shows", `{"title": "Hats"}`)
		for _, endpoint := range []string{"POST SHOW/end", "POST SHOW/lots", "POST SHOW/guests", "DELETE SHOW/guests/ann"} {
			s.requireStatus(401, s.seller+"x", endpoint, "{}")
			s.requireStatus(403, s.bob, endpoint, "{}")
			s.requireStatus(403, s.createSession("Sam", "password"), endpoint, "{}")
		}
		s.requireStatus(404, s.seller, "DELETE SHOW/guests/..%2F..%2Fother", "")
		s.requirePostsAfter(time.Second)
	})
}

func TestBidsAreValidatedAndExtendTheLot(t *testing.T) {
	runShop(t, func(s *testShop) {
		s.requireBid(409, s.ann, 10)
		s.openTestLot()
		s.requireStatus(409, s.seller, "POST SHOW/lots", `{"title": "Second", "price": 1, "seconds": 10}`)
		s.requireStatus(409, s.ann, "POST SHOW/lots/2/bids", `{"price": 10}`)
		s.requireBid(403, s.seller, 10)
		s.requireBid(400, s.ann, 10.5)
		s.requireBid(409, s.ann, 9)
		s.requireBid(409, s.ann, maxPrice+1)
		s.requireBid(200, s.bob, 10)
		s.requireBid(409, s.bob, 11)
		s.requireBid(409, s.ann, 10)
		s.requirePostsAfter(9999*time.Millisecond, "lot-1-open", "lot-1-bid-10")
		s.requireBid(200, s.ann, maxPrice)
		s.requirePostsAfter(softClose-time.Millisecond, "lot-1-bid-1000000")
		s.requireStatus(404, s.ann, "GET SHOW/lots/1/clip", "")
		s.requirePostsAfter(30*time.Millisecond, "lot-1-sold", "lot-1-closed")
		s.requireStatus(501, s.ann, "GET SHOW/lots/1/clip", "")
		s.openTestLot()
		s.requirePostsAfter(11*time.Second, "lot-2-open", "lot-2-closed")
	})
}

func TestPostsKeepTheirOrderThroughAnOutage(t *testing.T) {
	runShop(t, func(s *testShop) {
		s.outageEnd = time.Now().Add(20 * time.Second)
		s.openTestLot()
		for price := 10; price < 100; price += 2 {
			s.requireBid(200, s.ann, price)
			s.requireBid(200, s.bob, price+1)
		}
		time.Sleep(10 * time.Second)
		s.requireBid(409, s.ann, 100)
		synctest.Wait() // The timer of the lot is due at this instant.
		s.openTestLot()
		s.requireStatus(200, s.seller, "POST SHOW/end", "{}")
		s.requirePostsAfter(11*time.Second, "lot-1-open", "lot-1-bid-99", "lot-1-sold", "lot-1-closed", "lot-2-open", "lot-2-closed", "end")
	})
}

func TestClipIsSignedInASecondAfterTheEnd(t *testing.T) {
	runShop(t, func(s *testShop) {
		s.cluster.EgressURL, s.outageEnd = "http://egress", time.Now().Add(3*time.Second)
		s.openTestLot()
		s.requireBid(200, s.ann, 10)
		s.requireStatus(200, s.seller, "POST SHOW/end", "{}")
		s.requireStatus(200, s.ann, "GET SHOW/lots/1/clip", "")
		s.requirePostsAfter(0, "lot-1-open", "lot-1-bid-10", "lot-1-sold", "lot-1-closed", "end")
		if elapsed := time.Since(s.outageEnd); elapsed < time.Second {
			s.t.Errorf("the clip came %v after the end was possible, expected at least 1s", elapsed)
		}
	})
}

func TestClipNeedsNoCueInTheRecording(t *testing.T) {
	runShop(t, func(s *testShop) {
		s.cluster.EgressURL = "http://egress"
		time.Sleep(250 * time.Millisecond)
		s.openTestLot()
		time.Sleep(9 * time.Second)
		s.requireBid(200, s.ann, 10)
		time.Sleep(time.Minute)
		const expected = `clip.mp4?start=2000-01-01T00:00:00.25Z\u0026end=2000-01-01T00:00:14.25Z\u0026`
		if url := s.requireBody(200, s.ann, "GET SHOW/lots/1/clip", ""); !strings.Contains(string(url), expected) {
			s.t.Errorf("url = %s, expected %s in it", url, expected)
		}
	})
}

func TestNameCannotReorderTheTextAroundIt(t *testing.T) {
	runShop(t, func(s *testShop) {
		for name, expected := range map[string]int{`\u2069\u202e`: 400, `a\u2067`: 400, `a\u2028b`: 400, `a\u2029b`: 400, `a\nb`: 400, `\u05d3\u05df`: 200, `a\u200db`: 200} {
			s.requireStatus(expected, "", "POST /api/sessions", `{"name": "`+name+`"}`)
		}
	})
}

func TestOnlyNewSignedWebhooksChangeTheState(t *testing.T) {
	runShop(t, func(s *testShop) {
		s.sendWebhook("show.ended", 4)
		s.sendWebhook("show.host_reconnecting", 3)
		s.sendWebhook("show.live", 2)
		s.sendWebhook("show.unknown", 5)
		s.requireStatus(400, "", "POST /webhooks", fmt.Sprintf(`{"type": "show.live", "data": {"show": %q, "sequence": 6}}`, s.show))
		if state := s.requireStatus(200, s.ann, "GET SHOW", "")["state"]; state != "ended" {
			s.t.Errorf("state = %v, expected ended", state)
		}
	})
}

func TestMissingAndEmptyFilesAreNamed(t *testing.T) {
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, "backend.token"), []byte("\ufeff\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	message := fmt.Sprint(run("127.0.0.1:0", directory))
	for _, expected := range []string{"cluster.json", "token.key", "backend.token is empty", "webhook.secret"} {
		if !strings.Contains(message, expected) {
			t.Errorf("error = %q, expected %q in it", message, expected)
		}
	}
}
