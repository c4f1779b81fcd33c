//! Opens the files that commands take.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use anyhow::Context;
use encoding_rs_io::DecodeReaderBytesBuilder;

/// `-` is standard input.
pub fn open(file: &Path) -> anyhow::Result<Box<dyn BufRead>> {
    if file == Path::new("-") {
        return Ok(text(io::stdin()));
    }
    Ok(text(File::open(file).with_context(|| format!("cannot open {}", file.display()))?))
}

/// It is taken for UTF-8, and passed on as it is, unless a byte order mark says otherwise.
pub fn text(input: impl Read + 'static) -> Box<dyn BufRead> {
    let text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
    Box::new(BufReader::with_capacity(256 << 10, text))
}
