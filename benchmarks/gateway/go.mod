module gateway

go 1.26.8
