//! The few kinds of CBOR token that forms are made of: integers, strings, arrays of a stated length, booleans and null.
//!
//! These are read and written here, and not by the CBOR library, because each of the library's calls returns a large
//! error value through memory. The library skips what a reader does not know.

use crate::Form;

const UNSIGNED: u8 = 0x00;
const NEGATIVE: u8 = 0x20;
const BYTES: u8 = 0x40;
const TEXT: u8 = 0x60;
const ARRAY: u8 = 0x80;
const FALSE: u8 = 0xf4;
const TRUE: u8 = 0xf5;
const NULL: u8 = 0xf6;

/// Why a value cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum Flaw {
    #[error("the bytes end within a value")]
    Cut,
    #[error("a value is of the wrong type")]
    WrongType,
    #[error("a number is too large for its field")]
    TooLarge,
    #[error("a field is missing")]
    MissingField,
    #[error("a variant is unknown")]
    UnknownVariant,
    #[error("a value breaks an invariant of its type")]
    Unsound,
}

/// Where an encoding goes.
pub trait Sink: Sized {
    /// Takes the next bytes as they are.
    fn put(&mut self, bytes: &[u8]);

    /// Writes a number that is not negative.
    #[inline]
    fn number(&mut self, number: u64) {
        head(self, UNSIGNED, number);
    }

    /// Writes any number.
    #[inline]
    fn signed(&mut self, number: i64) {
        if number >= 0 { self.number(number as u64) } else { head(self, NEGATIVE, !number as u64) }
    }

    /// Begins an array. Its elements must follow.
    #[inline]
    fn array(&mut self, length: usize) {
        head(self, ARRAY, length as u64);
    }

    /// Writes a byte string.
    #[inline]
    fn bytes(&mut self, bytes: &[u8]) {
        head(self, BYTES, bytes.len() as u64);
        self.put(bytes);
    }

    /// Writes a text string.
    fn text(&mut self, text: &str) {
        head(self, TEXT, text.len() as u64);
        self.put(text.as_bytes());
    }

    /// Writes a boolean.
    #[inline]
    fn flag(&mut self, flag: bool) {
        self.put(&[if flag { TRUE } else { FALSE }]);
    }

    /// Writes the absence of a value.
    #[inline]
    fn null(&mut self) {
        self.put(&[NULL]);
    }
}

#[inline]
fn head(sink: &mut impl Sink, kind: u8, number: u64) {
    if number < 24 { sink.put(&[kind | number as u8]) } else { long_head(sink, kind, number) }
}

fn long_head(sink: &mut impl Sink, kind: u8, number: u64) {
    let [a, b, c, d, e, f, g, h] = number.to_be_bytes();
    match number {
        ..=0xff => sink.put(&[kind | 24, h]),
        0x100..=0xffff => sink.put(&[kind | 25, g, h]),
        0x1_0000..=0xffff_ffff => sink.put(&[kind | 26, e, f, g, h]),
        _ => sink.put(&[kind | 27, a, b, c, d, e, f, g, h]),
    }
}

impl Sink for Vec<u8> {
    #[inline]
    fn put(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }
}

/// Counts the bytes of an encoding, and keeps none.
pub(crate) struct Counter(pub(crate) usize);

impl Sink for Counter {
    #[inline]
    fn put(&mut self, bytes: &[u8]) {
        self.0 += bytes.len();
    }
}

/// The bytes of an encoding that have not been read yet.
pub struct TokenReader<'a>(pub(crate) &'a [u8]);

impl<'a> TokenReader<'a> {
    /// Reads a number that is not negative.
    #[inline]
    pub fn number(&mut self) -> Result<u64, Flaw> {
        self.head(UNSIGNED)
    }

    /// Reads any number.
    #[inline]
    pub fn signed(&mut self) -> Result<i64, Flaw> {
        let is_negative = self.0.first().is_some_and(|first| first & 0xe0 == NEGATIVE);
        let number = self.head(if is_negative { NEGATIVE } else { UNSIGNED })?;
        let number = i64::try_from(number).map_err(|_| Flaw::TooLarge)?;
        Ok(if is_negative { !number } else { number })
    }

    /// Reads the start of an array, and returns its length.
    #[inline]
    pub fn array(&mut self) -> Result<u64, Flaw> {
        self.head(ARRAY)
    }

    /// Reads the start of an array that must have this length.
    #[inline]
    pub fn array_of(&mut self, length: usize) -> Result<(), Flaw> {
        if self.array()? == length as u64 { Ok(()) } else { Err(Flaw::WrongType) }
    }

    /// Reads a byte string.
    #[inline]
    pub fn bytes(&mut self) -> Result<&'a [u8], Flaw> {
        self.string(BYTES)
    }

    /// Reads a text string.
    pub fn text(&mut self) -> Result<&'a str, Flaw> {
        str::from_utf8(self.string(TEXT)?).map_err(|_| Flaw::Unsound)
    }

    /// Reads a boolean.
    #[inline]
    pub fn flag(&mut self) -> Result<bool, Flaw> {
        match self.take()? {
            [FALSE] => Ok(false),
            [TRUE] => Ok(true),
            _ => Err(Flaw::WrongType),
        }
    }

    /// Reads a null if one is next, and says whether it has.
    #[inline]
    pub fn null(&mut self) -> bool {
        self.0.strip_prefix(&[NULL]).map(|rest| self.0 = rest).is_some()
    }

    /// Reads the start of a struct's or a variant's fields.
    #[inline]
    pub fn fields(&mut self) -> Result<Fields<'_, 'a>, Flaw> {
        Ok(Fields { count: self.array()?, next: 0, reader: self })
    }

    #[cold]
    fn skip(&mut self) -> Result<(), Flaw> {
        let mut decoder = minicbor::Decoder::new(self.0);
        decoder.skip().map_err(|_| Flaw::Cut)?;
        self.0 = &self.0[decoder.position()..];
        Ok(())
    }

    #[inline]
    fn string(&mut self, kind: u8) -> Result<&'a [u8], Flaw> {
        let length = usize::try_from(self.head(kind)?).map_err(|_| Flaw::Cut)?;
        self.0.split_off(..length).ok_or(Flaw::Cut)
    }

    #[inline]
    fn head(&mut self, kind: u8) -> Result<u64, Flaw> {
        let [first] = self.take()?;
        match first ^ kind {
            small @ ..24 => Ok(small.into()),
            width => self.long_head(width),
        }
    }

    fn long_head(&mut self, width: u8) -> Result<u64, Flaw> {
        Ok(match width {
            24 => u8::from_be_bytes(self.take()?).into(),
            25 => u16::from_be_bytes(self.take()?).into(),
            26 => u32::from_be_bytes(self.take()?).into(),
            27 => u64::from_be_bytes(self.take()?),
            _ => return Err(Flaw::WrongType),
        })
    }

    #[inline]
    fn take<const N: usize>(&mut self) -> Result<[u8; N], Flaw> {
        let (taken, rest) = self.0.split_first_chunk().ok_or(Flaw::Cut)?;
        self.0 = rest;
        Ok(*taken)
    }
}

/// Reads the fields of one struct or variant, in the order of their numbers.
pub struct Fields<'r, 'a> {
    reader: &'r mut TokenReader<'a>,
    count: u64,
    next: u64,
}

impl Fields<'_, '_> {
    /// The field with this number. `default` stands in for one that is missing, and a form's own absent value does too.
    #[inline(always)]
    pub fn read<F: Form>(&mut self, number: u64, default: Option<fn() -> F::Live>) -> Result<F::Live, Flaw> {
        if number >= self.count {
            return default.map(|make| make()).or_else(F::absent).ok_or(Flaw::MissingField);
        }
        self.skip_to(number)?;
        self.next = number + 1;
        let Some(absent) = F::absent() else { return F::read(self.reader) };
        let start = self.reader.0;
        match F::read(self.reader) {
            Err(Flaw::UnknownVariant) => {
                self.reader.0 = start;
                self.reader.skip().map(|()| absent)
            }
            read => read,
        }
    }

    /// Skips the fields that a later release has added.
    #[inline(always)]
    pub fn finish(mut self) -> Result<(), Flaw> {
        self.skip_to(self.count)
    }

    #[inline(always)]
    fn skip_to(&mut self, number: u64) -> Result<(), Flaw> {
        (self.next..number).try_for_each(|_| self.reader.skip())
    }
}
