//! Encodings that can gain a field without a break.
//!
//! A type that the program works with does not say how it is encoded. It has a **form**: a type of its own, declared with
//! [`forms!`], whose fields and variants have numbers. Reordering or renaming live code therefore changes no byte,
//! and a field that is added to a live type does not compile until its form says how the field is kept. A form has no
//! values: it writes a live value straight to bytes, and reads one straight from them.
//!
//! A form is a CBOR array with each field at the index of its number. The decoder skips fields that it does not
//! know, and gives a missing field its default if the form says `#[default]` or the field is an `Option`. Any
//! other missing field is an error. So is an unknown variant, except that one inside an optional field makes that
//! field `None`, so a new variant always needs a new version. A number must never be given to a second field.

mod token;

use std::collections::{BTreeMap, BTreeSet};
use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use crate::token::Counter;
pub use crate::token::{Fields, Flaw, Sink, TokenReader};

/// A list's stated length is believed only this far before its elements have been read.
const RESERVED_MAX: u64 = 64;

/// Bytes that are not a value of the expected form.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Malformed(pub String);

/// The encoded shape of a live type.
pub trait Form {
    /// The type that the program works with.
    type Live;

    /// Encodes `live`.
    fn write(live: &Self::Live, sink: &mut impl Sink);

    /// Decodes one value, unless it breaks an invariant of the live type.
    fn read(reader: &mut TokenReader) -> Result<Self::Live, Flaw>;

    /// The value that a missing field of this form has, if such a field may be missing.
    #[inline]
    fn absent() -> Option<Self::Live> {
        None
    }

    /// Whether `live` is that value. Such fields are left off the end of an array.
    #[inline]
    fn is_absent(_live: &Self::Live) -> bool {
        false
    }

    /// Appends the encoding of `live` to `buffer`.
    fn append(live: &Self::Live, buffer: &mut Vec<u8>) {
        Self::write(live, buffer);
    }

    /// The encoding of `live`.
    fn to_bytes(live: &Self::Live) -> Bytes {
        let mut buffer = Vec::with_capacity(128);
        Self::append(live, &mut buffer);
        buffer.into()
    }

    /// How many bytes `live` encodes to. Bulk data is counted, and not copied.
    fn size(live: &Self::Live) -> usize {
        let mut counter = Counter(0);
        Self::write(live, &mut counter);
        counter.0
    }

    /// The value whose encoding is exactly `bytes`.
    fn parse(bytes: &[u8]) -> Result<Self::Live, Malformed> {
        let mut reader = TokenReader(bytes);
        match Self::read(&mut reader) {
            Ok(live) if reader.0.is_empty() => Ok(live),
            Ok(_) => Err(Malformed("bytes follow the value".into())),
            Err(flaw) => Err(Malformed(format!("{flaw}, at byte {}", bytes.len() - reader.0.len()))),
        }
    }
}

/// Declares forms. Fields are listed in the order of their numbers, and fields that are never encoded are listed
/// after `; without`. Those are read as their defaults.
///
/// ```
/// mod live {
///     pub struct Id(pub u64);
///     pub struct Shape { pub id: Id, pub fill: Fill }
///     pub enum Fill { None, Grey(u8), Pattern { lines: Vec<u32> } }
/// }
/// sixfold_format::forms! {
///     struct Id(u64) for live::Id;
///     struct Shape for live::Shape { 0 id: Id, 1 fill: Fill }
///     enum Fill for live::Fill { 0 None, 1 Grey(0 level: u8), 2 Pattern { 0 lines: Vec<u32> } }
/// }
/// ```
#[macro_export]
macro_rules! forms {
    () => {};
    (@default) => { None };
    (@default default) => { Some(Default::default) };
    (@write $sink:ident; $($number:literal $field:ident: $form:ty,)*) => {{
        const { assert!($crate::are_ascending(&[$($number),*]), "fields must be listed in the order of their numbers") };
        let lengths = [0, $(if <$form as $crate::Form>::is_absent($field) { 0 } else { $number + 1 }),*];
        let length = lengths.into_iter().fold(0, usize::max);
        $crate::Sink::array($sink, length);
        let _next = 0;
        $(
            if length > $number {
                (_next..$number).for_each(|_: usize| $crate::Sink::null($sink));
                <$form as $crate::Form>::write($field, $sink);
            }
            let _next = $number + 1;
        )*
    }};
    (@read $reader:ident; $($(#[$default:ident])? $number:literal $field:ident: $form:ty,)*) => {
        #[allow(unused_mut, reason = "there may be no fields")]
        let mut fields = $reader.fields()?;
        $(let $field = fields.read::<$form>($number, $crate::forms!(@default $($default)?))?;)*
        fields.finish()?;
    };
    ($(#[$meta:meta])* $vis:vis struct $name:ident($form:ty) for $live:ty; $($rest:tt)*) => {
        $(#[$meta])*
        $vis enum $name {}

        impl $crate::Form for $name {
            type Live = $live;

            #[inline]
            fn write(live: &$live, sink: &mut impl $crate::Sink) {
                <$form as $crate::Form>::write(&live.0, sink);
            }

            #[inline]
            fn read(reader: &mut $crate::TokenReader) -> ::std::result::Result<$live, $crate::Flaw> {
                type Live = $live;
                Ok(Live { 0: <$form as $crate::Form>::read(reader)? })
            }
        }
        $crate::forms!($($rest)*);
    };
    ($(#[$meta:meta])* $vis:vis struct $name:ident for $live:ty {
        $($(#[$default:ident])? $number:literal $field:ident: $form:ty),* $(,)?
        $(; without $($transient:ident),+)?
    } $($rest:tt)*) => {
        $(#[$meta])*
        $vis enum $name {}

        impl $crate::Form for $name {
            type Live = $live;

            fn write(live: &$live, sink: &mut impl $crate::Sink) {
                type Live = $live;
                let Live { $($field,)* .. } = live;
                $crate::forms!(@write sink; $($number $field: $form,)*)
            }

            fn read(reader: &mut $crate::TokenReader) -> ::std::result::Result<$live, $crate::Flaw> {
                type Live = $live;
                $crate::forms!(@read reader; $($(#[$default])? $number $field: $form,)*);
                Ok(Live { $($field,)* $($($transient: Default::default()),+)? })
            }
        }
        $crate::forms!($($rest)*);
    };
    ($(#[$meta:meta])* $vis:vis enum $name:ident for $live:ty {$(
        $number:literal $variant:ident
        $(($($(#[$part_default:ident])? $part_number:literal $part:ident: $part_form:ty),* $(,)?))?
        $({$($(#[$field_default:ident])? $field_number:literal $field:ident: $field_form:ty),* $(,)?})?
    ),* $(,)?} $($rest:tt)*) => {
        $(#[$meta])*
        $vis enum $name {}

        impl $crate::Form for $name {
            type Live = $live;

            fn write(live: &$live, sink: &mut impl $crate::Sink) {
                type Live = $live;
                $crate::Sink::array(sink, 2);
                match live {$(
                    Live::$variant $(($($part),*))? $({$($field),*})? => {
                        $crate::Sink::number(sink, $number);
                        $crate::forms!(@write sink;
                            $($($part_number $part: $part_form,)*)? $($($field_number $field: $field_form,)*)?)
                    }
                )*}
            }

            #[deny(unreachable_patterns, reason = "two variants must not have one number")]
            fn read(reader: &mut $crate::TokenReader) -> ::std::result::Result<$live, $crate::Flaw> {
                type Live = $live;
                reader.array_of(2)?;
                match reader.number()? {
                    $($number => {
                        $crate::forms!(@read reader;
                            $($($(#[$part_default])? $part_number $part: $part_form,)*)?
                            $($($(#[$field_default])? $field_number $field: $field_form,)*)?);
                        Ok(Live::$variant $(($($part),*))? $({$($field),*})?)
                    })*
                    _ => Err($crate::Flaw::UnknownVariant),
                }
            }
        }
        $crate::forms!($($rest)*);
    };
}

#[doc(hidden)]
pub const fn are_ascending(numbers: &[usize]) -> bool {
    match numbers {
        [first, second, ..] => *first < *second && are_ascending(numbers.split_at(1).1),
        _ => true,
    }
}

/// Gives `Form` to a type of the standard library or of this crate.
macro_rules! form {
    ([$($generics:tt)*] $form:ty => $live:ty, |$value:ident, $sink:ident| $write:expr, |$reader:ident| $read:expr) => {
        impl<$($generics)*> Form for $form {
            type Live = $live;

            #[inline]
            fn write($value: &$live, $sink: &mut impl Sink) {
                $write
            }

            #[inline]
            fn read($reader: &mut TokenReader) -> Result<$live, Flaw> {
                $read
            }
        }
    };
    ($($number:ty),*) => {$(
        form!([] $number => $number, |live, sink| sink.number(*live as u64),
            |reader| reader.number()?.try_into().map_err(|_| Flaw::TooLarge));
    )*};
}

form!(u8, u16, u32, usize);
form!([] u64 => u64, |live, sink| sink.number(*live), |reader| reader.number());
form!([] () => (), |_live, sink| sink.array(0), |reader| reader.array_of(0));
form!([] bool => bool, |live, sink| sink.flag(*live), |reader| reader.flag());
form!([] String => String, |live, sink| sink.text(live), |reader| reader.text().map(String::from));
form!([] Blob => Bytes, |live, sink| sink.bytes(live), |reader| reader.bytes().map(Bytes::copy_from_slice));
form!([F: Form] Box<F> => Box<F::Live>, |live, sink| F::write(live, sink), |reader| F::read(reader).map(Box::new));
form!([F: Form] Shared<F> => Arc<F::Live>, |live, sink| F::write(live, sink), |reader| F::read(reader).map(Arc::new));
form!([A: Form, B: Form] (A, B) => (A::Live, B::Live), |live, sink| write_pair::<A, B>(&live.0, &live.1, sink),
    |reader| reader.array_of(2).and_then(|()| Ok((A::read(reader)?, B::read(reader)?))));
form!([F: Form] Range<F> => Range<F::Live>, |live, sink| write_pair::<F, F>(&live.start, &live.end, sink),
    |reader| <(F, F)>::read(reader).map(|(start, end)| start..end));
form!([] Duration => Duration, |live, sink| write_pair::<u64, u32>(&live.as_secs(), &live.subsec_nanos(), sink), |reader| {
    let (seconds, nanos) = <(u64, u64)>::read(reader)?;
    Duration::from_secs(seconds).checked_add(Duration::from_nanos(nanos)).ok_or(Flaw::TooLarge)
});
form!([] Wide => i128, |live, sink| {
    sink.array(2);
    sink.signed((live >> 64) as i64);
    sink.number(*live as u64);
}, |reader| reader.array_of(2).and_then(|()| Ok(i128::from(reader.signed()?) << 64 | i128::from(reader.number()?))));
form!([T: Form, E: Form] Result<T, E> => Result<T::Live, E::Live>, |live, sink| match live {
    Ok(value) => write_pair::<u8, T>(&0, value, sink),
    Err(error) => write_pair::<u8, E>(&1, error, sink),
}, |reader| match reader.array_of(2).and_then(|()| reader.number())? {
    0 => T::read(reader).map(Ok),
    1 => E::read(reader).map(Err),
    _ => Err(Flaw::UnknownVariant),
});
form!([F: Form] Vec<F> => Vec<F::Live>, |live, sink| write_all::<F>(live.iter(), sink), |reader| {
    let length = reader.array()?;
    let mut list = Vec::with_capacity(length.min(RESERVED_MAX) as usize);
    for _ in 0..length {
        list.push(F::read(reader)?);
    }
    Ok(list)
});
form!([F: Form, const N: usize] [F; N] => [F::Live; N], |live, sink| write_all::<F>(live.iter(), sink), |reader| {
    reader.array_of(N)?;
    let mut array = [const { None }; N];
    for element in &mut array {
        *element = Some(F::read(reader)?);
    }
    Ok(array.map(|element| element.expect("every element has been read")))
});
form!([F: Form<Live: Ord>] Set<F> => BTreeSet<F::Live>, |live, sink| write_all::<F>(live.iter(), sink),
    |reader| Vec::<F>::read(reader).map(BTreeSet::from_iter));
form!([K: Form<Live: Ord>, V: Form] Map<K, V> => BTreeMap<K::Live, V::Live>, |live, sink| {
    sink.array(live.len());
    live.iter().for_each(|(key, value)| write_pair::<K, V>(key, value, sink));
}, |reader| {
    let mut map = BTreeMap::new();
    for _ in 0..reader.array()? {
        let (key, value) = <(K, V)>::read(reader)?;
        map.insert(key, value);
    }
    Ok(map)
});

impl<F: Form> Form for Option<F> {
    type Live = Option<F::Live>;

    #[inline]
    fn write(live: &Self::Live, sink: &mut impl Sink) {
        match live {
            Some(value) => F::write(value, sink),
            None => sink.null(),
        }
    }

    #[inline]
    fn read(reader: &mut TokenReader) -> Result<Self::Live, Flaw> {
        if reader.null() { Ok(None) } else { F::read(reader).map(Some) }
    }

    #[inline]
    fn absent() -> Option<Self::Live> {
        Some(None)
    }

    #[inline]
    fn is_absent(live: &Self::Live) -> bool {
        live.is_none()
    }
}

/// The form of a field that takes no bytes while it has its default value, and has that value if it is
/// missing. So to add such a field changes no encoding until the field is used.
pub struct Sparse<F>(PhantomData<F>);

impl<F: Form<Live: Default + PartialEq>> Form for Sparse<F> {
    type Live = F::Live;

    #[inline]
    fn write(live: &F::Live, sink: &mut impl Sink) {
        if Self::is_absent(live) { sink.null() } else { F::write(live, sink) }
    }

    #[inline]
    fn read(reader: &mut TokenReader) -> Result<F::Live, Flaw> {
        if reader.null() { Ok(F::Live::default()) } else { F::read(reader) }
    }

    #[inline]
    fn absent() -> Option<F::Live> {
        Some(F::Live::default())
    }

    #[inline]
    fn is_absent(live: &F::Live) -> bool {
        *live == F::Live::default()
    }
}

/// Writes two values as the form `(A, B)` does.
#[inline]
pub fn write_pair<A: Form, B: Form>(first: &A::Live, second: &B::Live, sink: &mut impl Sink) {
    sink.array(2);
    A::write(first, sink);
    B::write(second, sink);
}

fn write_all<'a, F: Form<Live: 'a>>(
    elements: impl ExactSizeIterator<Item = &'a F::Live>,
    sink: &mut impl Sink,
) {
    sink.array(elements.len());
    elements.for_each(|element| F::write(element, sink));
}

/// The form of a `BTreeMap`: its pairs, in order.
pub struct Map<K, V>(PhantomData<(K, V)>);

/// The form of a `BTreeSet`: its elements, in order.
pub struct Set<F>(PhantomData<F>);

/// The form of an `Arc`, which is encoded as its contents.
pub struct Shared<F>(PhantomData<F>);

/// The form of an `i128`, which CBOR lacks: its high and low halves.
pub enum Wide {}

/// The form of [`Bytes`]: one byte string, not a list of numbers.
pub enum Blob {}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq)]
    struct Old {
        size: u64,
        kind: OldKind,
    }

    #[derive(Debug, PartialEq)]
    enum OldKind {
        File,
    }

    #[derive(Debug, PartialEq)]
    struct New {
        tags: Vec<Bytes>,
        size: u64,
        kind: NewKind,
    }

    #[derive(Debug, PartialEq)]
    enum NewKind {
        Link(i128),
        File { sealed: bool },
    }

    forms! {
        struct OldForm for Old { 0 size: u64, 1 kind: OldKindForm }
        enum OldKindForm for OldKind { 0 File }
        struct NewForm for New { 0 size: u64, 1 kind: NewKindForm, #[default] 2 tags: Vec<Blob> }
        enum NewKindForm for NewKind { 0 File { #[default] 0 sealed: bool }, 1 Link(0 time: Wide) }
    }

    const OLD: Old = Old { size: 7, kind: OldKind::File };

    #[test]
    fn a_field_that_an_older_writer_lacked_gets_its_default() {
        let expected = New { tags: Vec::new(), size: 7, kind: NewKind::File { sealed: false } };
        assert_eq!(NewForm::parse(&OldForm::to_bytes(&OLD)).unwrap(), expected);
    }

    #[test]
    fn a_field_that_an_older_reader_lacks_is_skipped() {
        let new = New { tags: vec!["a".into()], size: 7, kind: NewKind::File { sealed: true } };
        let bytes = <(NewForm, u8)>::to_bytes(&(new, 9));
        assert_eq!(<(OldForm, u8)>::parse(&bytes).unwrap(), (OLD, 9));
    }

    #[test]
    fn numbers_of_every_width_are_written_as_the_cbor_library_writes_them() {
        for number in (0..64).flat_map(|bit| [(1_u64 << bit) - 1, 1 << bit]).chain([23, 24, u64::MAX]) {
            assert_eq!(u64::to_bytes(&number), minicbor::to_vec(number).unwrap());
            assert_eq!(u64::parse(&u64::to_bytes(&number)).unwrap(), number);
            assert_eq!(u32::parse(&u64::to_bytes(&number)).ok(), u32::try_from(number).ok());
            let (high, wide) = (!number as i64, i128::from(!number as i64) << 64);
            assert_eq!(Wide::to_bytes(&wide), minicbor::to_vec((high, 0)).unwrap());
            assert_eq!(Wide::parse(&Wide::to_bytes(&wide)).unwrap(), wide);
        }
    }

    #[test]
    fn an_unknown_variant_in_an_optional_field_makes_it_none() {
        #[derive(Debug, PartialEq)]
        struct Outer<T> {
            inner: Option<T>,
            after: u8,
        }
        forms! {
            struct OldOuter for Outer<Old> { 0 inner: Option<OldForm>, 2 after: u8 }
            struct NewOuter for Outer<New> { 0 inner: Option<NewForm>, 2 after: u8 }
        }
        let new = Outer { inner: Some(New { tags: Vec::new(), size: 7, kind: NewKind::Link(1) }), after: 9 };
        assert_eq!(OldOuter::parse(&NewOuter::to_bytes(&new)).unwrap(), Outer { inner: None, after: 9 });
    }

    #[test]
    fn an_unknown_variant_a_cut_value_and_extra_bytes_are_errors() {
        let new = New { tags: Vec::new(), size: 7, kind: NewKind::Link(i128::MIN + 1) };
        let bytes = NewForm::to_bytes(&new);
        assert_eq!(NewForm::parse(&bytes).unwrap(), new);
        assert!(OldForm::parse(&bytes).is_err());
        assert!((0..bytes.len()).all(|length| NewForm::parse(&bytes[..length]).is_err()));
        assert!(NewForm::parse(&[&bytes[..], &[0]].concat()).is_err());
        assert!(OldForm::parse(&Vec::<u64>::to_bytes(&vec![7])).is_err());
    }
}
