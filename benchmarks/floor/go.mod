module floor

go 1.26.8
