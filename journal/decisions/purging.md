# Taking removed bytes out of the files
