package client

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"flotilla/faults/api"
)

// callUnary makes the plain call that does the same as a call on the stream, and replies alike.
func callUnary(ctx context.Context, store api.StoreClient, call *api.Call) *api.Reply {
	var (
		trailers metadata.MD
		capture  = grpc.Trailer(&trailers)
		get      api.Reply_Get
		scan     api.Reply_Scan
		read     api.Reply_Read
		write    api.Reply_Write
		reply    = &api.Reply{Result: &write}
		err      error
	)
	switch request := call.Request.(type) {
	case *api.Call_Get:
		reply.Result = &get
		get.Get, err = store.Get(ctx, request.Get, capture)
	case *api.Call_Scan:
		reply.Result = &scan
		scan.Scan, err = store.Scan(ctx, request.Scan, capture)
	case *api.Call_Read:
		reply.Result = &read
		read.Read, err = store.Read(ctx, request.Read, capture)
	case *api.Call_Put:
		write.Write, err = store.Put(ctx, request.Put, capture)
	case *api.Call_Delete:
		write.Write, err = store.Delete(ctx, request.Delete, capture)
	case *api.Call_Increment:
		write.Write, err = store.Increment(ctx, request.Increment, capture)
	case *api.Call_Append:
		write.Write, err = store.Append(ctx, request.Append, capture)
	case *api.Call_Trim:
		write.Write, err = store.Trim(ctx, request.Trim, capture)
	case *api.Call_SetMaxAge:
		write.Write, err = store.SetMaxAge(ctx, request.SetMaxAge, capture)
	case *api.Call_Batch:
		write.Write, err = store.Batch(ctx, request.Batch, capture)
	}
	if err == nil {
		return reply
	}
	failure := &api.Error{}
	if encoded := trailers.Get("flotilla-error-bin"); len(encoded) != 1 || proto.Unmarshal([]byte(encoded[0]), failure) != nil {
		return noReply(status.Code(err).String())
	}
	// Either form of the claim binds the server.
	if slices.Contains(trailers.Get("flotilla-outcome"), "NOT_APPLIED") {
		failure.Outcome = api.Error_NOT_APPLIED
	}
	return &api.Reply{Result: &api.Reply_Error{Error: failure}}
}

// noReply stands for a broken connection or a timeout, which leave the outcome unknown.
func noReply(why string) *api.Reply {
	return &api.Reply{Result: &api.Reply_Error{Error: &api.Error{Message: why}}}
}
