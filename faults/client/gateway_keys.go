package client

// The gateway's keys and batches, as one more way to make a room's calls.

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"flotilla/faults/api"
	"flotilla/faults/history"
)

// SuitsGateway reports whether a gateway has the very same call.
func SuitsGateway(r *history.Request) bool {
	return (r.Kind == history.Get || r.Kind == history.Scan && !r.Reverse || r.IsWrite()) &&
		!slices.ContainsFunc(r.Mutations, func(m history.Mutation) bool { return m.Kind == history.AppendAt })
}

type jsonItem struct {
	Key, Value string
	Bytes      []byte `json:"value_base64"`
	Version    uint64
}

func (i jsonItem) value() []byte {
	if i.Bytes != nil {
		return i.Bytes
	}
	return []byte(i.Value)
}

type jsonReply struct {
	jsonItem
	Items   []jsonItem
	Next    *string
	Effects []struct {
		Version uint64
		Counter *int64
	}
	Shard, Leader  uint32
	Term           uint64
	Error, Outcome string
	Guard          *uint32
}

// call makes the request that does the same as a call on the stream, and replies alike.
func (g Gateway) call(ctx context.Context, r *history.Request) *api.Reply {
	method, path, body := encodeForGateway(r)
	reply, err := g.send(ctx, method, path, jsonHeader(), body)
	if err != nil {
		return noReply("NoGateway")
	}
	defer reply.Body.Close()
	var said jsonReply
	if json.NewDecoder(reply.Body).Decode(&said) != nil {
		return noReply("NoGateway")
	}
	switch isOK := reply.StatusCode == http.StatusOK; {
	case r.Kind == history.Get && (isOK || reply.StatusCode == http.StatusNotFound):
		return &api.Reply{Result: &api.Reply_Get{Get: &api.GetReply{Found: isOK, Value: said.value(), Version: said.Version}}}
	case !isOK:
		return &api.Reply{Result: &api.Reply_Error{Error: said.failure(reply.StatusCode)}}
	case r.Kind == history.Scan:
		scan := &api.ScanReply{}
		for _, item := range said.Items {
			scan.Items = append(scan.Items, &api.Item{Key: []byte(item.Key), Value: item.value(), Version: item.Version})
		}
		if said.Next != nil {
			scan.Next = []byte(*said.Next)
		}
		return &api.Reply{Result: &api.Reply_Scan{Scan: scan}}
	default:
		write := &api.WriteReply{Shard: said.Shard, Term: said.Term, Leader: said.Leader, Version: said.Version}
		for _, effect := range said.Effects {
			write.Effects = append(write.Effects, &api.Effect{Version: effect.Version, Counter: effect.Counter})
		}
		return &api.Reply{Result: &api.Reply_Write{Write: write}}
	}
}

// failure must go by the text where several reasons share a status.
func (said jsonReply) failure(status int) *api.Error {
	failure := &api.Error{Message: fmt.Sprint("HTTP ", status), Version: said.Version}
	if said.Outcome == "not_applied" {
		failure.Outcome, failure.Reason = api.Error_NOT_APPLIED, api.Error_NO_QUORUM // Any that is worth retrying.
	}
	switch {
	case status == http.StatusConflict && said.Guard != nil:
		failure.Reason, failure.Guard = api.Error_GUARD_FAILED, *said.Guard
	case status == http.StatusConflict && strings.Contains(said.Error, "integer"):
		failure.Reason = api.Error_NOT_A_COUNTER
	case status == http.StatusConflict:
		failure.Reason = api.Error_NO_SUCH_RECORD
	case status == http.StatusBadRequest && strings.Contains(said.Error, "future"):
		failure.Reason = api.Error_FUTURE_REQUEST_ID
	case status == http.StatusBadRequest:
		failure.Reason = api.Error_INVALID
	case status == http.StatusGatewayTimeout && strings.Contains(said.Error, "too old"):
		failure.Reason = api.Error_EXPIRED_REQUEST_ID
	}
	return failure
}

func encodeForGateway(r *history.Request) (method, path string, body []byte) {
	room, query := url.PathEscape(r.Room), url.Values{}
	switch r.Kind {
	case history.Get:
		return http.MethodGet, "key/" + room + "/" + url.PathEscape(r.Name), nil
	case history.Scan:
		for name, value := range map[string]string{"prefix": r.Name, "start": r.Start, "end": r.End, "limit": fmt.Sprint(r.Limit)} {
			if value != "" && value != "0" {
				query.Set(name, value)
			}
		}
		return http.MethodGet, "keys/" + room + "?" + query.Encode(), nil
	}
	query.Set("request_id", r.ID)
	wantsAbsence := slices.ContainsFunc(r.Guards, func(g history.Guard) bool { return g.Version == 0 })
	if r.Kind != history.Put && (r.Kind != history.Delete || wantsAbsence) {
		body, _ = json.Marshal(encodeSteps(r)) // These types cannot fail.
		return http.MethodPost, "batch/" + room + "?" + query.Encode(), body
	}
	for _, guard := range r.Guards {
		if guard.Version == 0 {
			query.Set("if_absent", "")
		} else {
			query.Set("if_version", fmt.Sprint(guard.Version))
		}
	}
	path = "key/" + room + "/" + url.PathEscape(r.Mutations[0].Name) + "?" + query.Encode()
	if r.Kind == history.Delete {
		return http.MethodDelete, path, nil
	}
	body, _ = json.Marshal(jsonStep{"value_base64": inflate(r.Mutations[0].Value)})
	return http.MethodPut, path, body
}

type jsonStep map[string]any

func encodeSteps(r *history.Request) (steps []jsonStep) {
	for _, g := range r.Guards {
		if g.Test == "" && g.Version == 0 {
			g.Test = history.Absent // Only gRPC gives version 0 that meaning.
		}
		steps = append(steps, map[history.Test]jsonStep{
			history.Absent: {"op": "if-absent", "key": g.Key},
			"":             {"op": "if-version", "key": g.Key, "version": g.Version},
			history.Exists: {"op": "if-exists", "key": g.Key},
			history.EndsAt: {"op": "if-ends-at", "log": g.Key, "position": g.Version},
		}[g.Test])
	}
	for _, m := range r.Mutations {
		step := map[history.Kind]jsonStep{
			history.Put:           {"op": "put", "key": m.Name},
			history.Delete:        {"op": "delete", "key": m.Name},
			history.Increment:     {"op": "increment", "key": m.Name, "delta": m.Delta},
			history.Append:        {"op": "append", "log": m.Name},
			history.Erase:         {"op": "erase", "log": m.Name, "position": m.Target},
			history.Replace:       {"op": "replace", "log": m.Name, "position": m.Target},
			history.Trim:          {"op": "trim", "log": m.Name, "position": m.Before},
			history.MaxAge:        {"op": "max-age", "log": m.Name, "age": fmt.Sprint(maxAge.Milliseconds(), "ms")},
			history.DropLog:       {"op": "drop-log", "log": m.Name},
			history.DropKeys:      {"op": "drop-prefix", "prefix": m.Name},
			history.DropPartition: {"op": "drop-partition"},
		}[m.Kind]
		if m.Value != "" {
			step["value_base64"] = inflate(m.Value)
		}
		if m.TTL != 0 {
			step["op"], step["ttl"] = "put-ttl", fmt.Sprint(m.TTL.Milliseconds(), "ms")
		}
		steps = append(steps, step)
	}
	return steps
}
