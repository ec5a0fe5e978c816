//! What all the solver's readers share: decoded text, and values that are understood whole or refused.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::bufread::MultiGzDecoder;

/// The values of one line, in order.
pub trait Words<'a>: Iterator<Item = &'a str> {}

impl<'a, T: Iterator<Item = &'a str>> Words<'a> for T {}

/// The text of a file, gzipped or not.
pub fn open(path: &Path) -> Result<impl BufRead + use<>> {
    let unreadable = || format!("cannot read {}", path.display());
    let mut file = BufReader::new(File::open(path).with_context(unreadable)?);
    let gzipped = file.fill_buf().with_context(unreadable)?.starts_with(&[0x1f, 0x8b]);
    let bytes: Box<dyn Read> = if gzipped { Box::new(MultiGzDecoder::new(file)) } else { Box::new(file) };
    let text =
        DecodeReaderBytesBuilder::new().encoding(Some(encoding_rs::UTF_8)).bom_override(true).build(bytes);
    Ok(BufReader::new(text))
}

/// Far above any real line. It keeps a file of another kind from exhausting memory.
const MAX_LINE_BYTES: usize = 1 << 20;

/// Hands each line that is not blank to `parse`, without its ending, and names the line in any error.
pub fn each_line(mut text: impl BufRead, mut parse: impl FnMut(&str) -> Result<()>) -> Result<()> {
    let mut buffer = String::new();
    for number in 1_u64.. {
        buffer.clear();
        let read = text.by_ref().take(MAX_LINE_BYTES as u64).read_line(&mut buffer);
        match read.with_context(|| format!("line {number}"))? {
            0 => break,
            MAX_LINE_BYTES => bail!("line {number} is longer than 1 MiB"),
            _ => {}
        }
        let line = buffer.trim_end_matches(['\r', '\n']);
        ensure!(!line.contains('\r'), "line {number} ends in CR alone: save the file with LF or CRLF");
        if !line.trim().is_empty() {
            parse(line).with_context(|| format!("line {number} (`{:.60}`)", line.trim()))?;
        }
    }
    Ok(())
}

/// The next word; `what` names it for the error.
pub fn word<'a>(words: &mut impl Words<'a>, what: &str) -> Result<&'a str> {
    words.next().with_context(|| format!("expected {what}, but the line ends"))
}

/// The next word as a whole number, which may have decimals that are all zero.
pub fn number<'a, T: FromStr>(words: &mut impl Words<'a>, what: &str) -> Result<T> {
    let word = word(words, what)?;
    let (whole, decimals) = word.split_once('.').unwrap_or((word, ""));
    let value = whole.parse().ok().filter(|_| decimals.bytes().all(|digit| digit == b'0'));
    let value = value.with_context(|| format!("expected {what}, not `{word:.20}`"))?;
    let may_be_thousands = decimals.len() == 3 && whole.len() <= 3 && whole != "0";
    ensure!(!may_be_thousands, "`{word}` may mean {whole} or {whole}000: write it without the point");
    Ok(value)
}

/// Files count nodes from 1, and the program from 0.
pub fn node<'a>(words: &mut impl Words<'a>, nodes: usize) -> Result<u32> {
    let id: u32 = number(words, "a node")?;
    ensure!((1..=nodes).contains(&(id as usize)), "node {id} is outside 1 to {nodes}");
    Ok(id - 1)
}

/// Fails if the line goes on.
pub fn end<'a>(words: &mut impl Words<'a>) -> Result<()> {
    match words.next() {
        Some(extra) => bail!("unexpected `{extra:.20}` at the end"),
        None => Ok(()),
    }
}

/// Fails if an earlier line gave `slot` another value.
pub fn set_once<T: PartialEq>(slot: &mut Option<T>, value: T) -> Result<()> {
    ensure!(slot.as_ref().is_none_or(|earlier| *earlier == value), "an earlier line gives another value");
    *slot = Some(value);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lines_of(bytes: &[u8]) -> Result<Vec<String>> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, bytes)?;
        let mut lines = Vec::new();
        each_line(open(file.path())?, |line| {
            lines.push(line.to_owned());
            Ok(())
        })?;
        Ok(lines)
    }

    #[test]
    fn a_file_reads_the_same_however_windows_saved_it() {
        let marked = "\u{feff}a 1\r\n\r\nb 2";
        let wide: Vec<u8> = marked.encode_utf16().flat_map(u16::to_le_bytes).collect();
        for bytes in [b"a 1\nb 2\n", marked.as_bytes(), &wide] {
            assert_eq!(lines_of(bytes).unwrap(), ["a 1", "b 2"]);
        }
        assert_eq!(lines_of(b"c S\xf6rensen\na 1").unwrap(), ["c S\u{fffd}rensen", "a 1"]);
    }

    #[test]
    fn what_has_no_lines_is_refused() {
        assert_eq!(lines_of(&vec![0; 2 << 20]).unwrap_err().to_string(), "line 1 is longer than 1 MiB");
        assert!(lines_of(b"c x\ra 1\r").unwrap_err().to_string().contains("CR alone"));
    }

    #[test]
    fn a_number_is_understood_whole_or_refused() {
        let read = |word| number::<u32>(&mut [word].into_iter(), "a weight").ok();
        for (word, value) in [("12", 12), ("12.0", 12), ("12.00000", 12), ("0.000", 0), ("1200.000", 1200)] {
            assert_eq!(read(word), Some(value), "{word}");
        }
        for word in ["12.5", "12.000", "12,000", "1.200.000", "12t", "1.2E+4", ".0", ""] {
            assert_eq!(read(word), None, "{word}");
        }
    }
}
