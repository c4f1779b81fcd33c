// Package api holds the stubs generated from the public protocol. Regenerating them needs protoc.
package api

//go:generate sh -c "protoc -I ../../proto --plugin=protoc-gen-go=`go tool -n protoc-gen-go` --plugin=protoc-gen-go-grpc=`go tool -n protoc-gen-go-grpc` --go_out=. --go-grpc_out=. --go_opt=module=flotilla/faults/api,Mflotilla/v1/store.proto=flotilla/faults/api,Mflotilla/v1/admin.proto=flotilla/faults/api,Mflotilla/v1/subscribe.proto=flotilla/faults/api --go-grpc_opt=module=flotilla/faults/api,Mflotilla/v1/store.proto=flotilla/faults/api,Mflotilla/v1/admin.proto=flotilla/faults/api,Mflotilla/v1/subscribe.proto=flotilla/faults/api flotilla/v1/store.proto flotilla/v1/admin.proto flotilla/v1/subscribe.proto"
