// Package pb holds the stubs generated from the public protocol. Regenerating them needs protoc.
package pb

//go:generate sh -c "to=module=flotilla/clients/go/internal/pb,Mflotilla/v1/store.proto=flotilla/clients/go/internal/pb,Mflotilla/v1/subscribe.proto=flotilla/clients/go/internal/pb:. && protoc -I ../../../../proto --plugin=protoc-gen-go=`go tool -n protoc-gen-go` --plugin=protoc-gen-go-grpc=`go tool -n protoc-gen-go-grpc` --go_out=${DOLLAR}to --go-grpc_out=${DOLLAR}to flotilla/v1/store.proto flotilla/v1/subscribe.proto"
