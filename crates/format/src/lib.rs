//! Encodings that can gain a field without a break.
//!
//! A type that the program works with is never encoded itself. It has a **form**: a type of its own, declared with
//! [`forms!`], whose fields and variants have numbers. Reordering or renaming live code therefore changes no byte,
//! and a field that is added to a live type does not compile until its form says how the field is kept.
//!
//! A form is a CBOR array with each field at the index of its number. The decoder skips fields that it does not
//! know, and gives a missing field its default if the form says `#[cbor(default)]` or the field is an `Option`. Any
//! other missing field is an error. So is an unknown variant, except that one inside an optional field makes that
//! field `None`, so a new variant always needs a new version. A number must never be given to a second field.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Decoder, Encode, Encoder};

/// Bytes that are not a value of the expected form.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Malformed(pub String);

/// The encoded shape of a live type.
pub trait Form: Encode<()> + for<'a> Decode<'a, ()> {
    /// The type that the program works with.
    type Live;

    /// Converts a live value. Bulk bytes are shared, not copied.
    fn of(live: &Self::Live) -> Self;

    /// Converts back, unless the value breaks an invariant of the live type.
    fn into_live(self) -> Result<Self::Live, Malformed>;

    /// Appends the encoding of `live` to `buffer`.
    fn append(live: &Self::Live, buffer: &mut Vec<u8>) {
        minicbor::encode(Self::of(live), buffer).expect("writing to memory cannot fail");
    }

    /// The encoding of `live`.
    fn to_bytes(live: &Self::Live) -> Bytes {
        let mut buffer = Vec::with_capacity(128);
        Self::append(live, &mut buffer);
        buffer.into()
    }

    /// The value whose encoding is exactly `bytes`.
    fn parse(bytes: &[u8]) -> Result<Self::Live, Malformed> {
        let mut decoder = Decoder::new(bytes);
        let form: Self = decoder.decode().map_err(|error| Malformed(error.to_string()))?;
        if decoder.position() < bytes.len() {
            return Err(Malformed("bytes follow the value".into()));
        }
        form.into_live()
    }
}

/// Declares forms, each with its conversions to and from its live type. The caller must depend on `minicbor`.
/// Optional fields that are never encoded are listed after `; without`.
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
    ($(#[$meta:meta])* $vis:vis struct $name:ident($form:ty) for $live:ty; $($rest:tt)*) => {
        $(#[$meta])*
        #[derive(minicbor::Encode, minicbor::Decode)]
        #[cbor(transparent)]
        $vis struct $name(#[n(0)] $form);

        impl $crate::Form for $name {
            type Live = $live;

            fn of(live: &$live) -> Self {
                Self($crate::Form::of(&live.0))
            }

            fn into_live(self) -> ::std::result::Result<$live, $crate::Malformed> {
                type Live = $live;
                Ok(Live { 0: $crate::Form::into_live(self.0)? })
            }
        }
        $crate::forms!($($rest)*);
    };
    ($(#[$meta:meta])* $vis:vis struct $name:ident for $live:ty {
        $($(#[$field_meta:meta])* $number:literal $field:ident: $form:ty),* $(,)?
        $(; without $($transient:ident),+)?
    } $($rest:tt)*) => {
        $(#[$meta])*
        #[derive(minicbor::Encode, minicbor::Decode)]
        $vis struct $name { $(#[n($number)] $(#[$field_meta])* $field: $form),* }

        impl $crate::Form for $name {
            type Live = $live;

            #[allow(unused_variables, reason = "a struct may have no fields")]
            fn of(live: &$live) -> Self {
                Self { $($field: $crate::Form::of(&live.$field)),* }
            }

            fn into_live(self) -> ::std::result::Result<$live, $crate::Malformed> {
                type Live = $live;
                Ok(Live { $($field: $crate::Form::into_live(self.$field)?,)* $($($transient: None),+)? })
            }
        }
        $crate::forms!($($rest)*);
    };
    ($(#[$meta:meta])* $vis:vis enum $name:ident for $live:ty {$(
        $number:literal $variant:ident
        $(($($(#[$part_meta:meta])* $part_number:literal $part:ident: $part_form:ty),* $(,)?))?
        $({$($(#[$field_meta:meta])* $field_number:literal $field:ident: $field_form:ty),* $(,)?})?
    ),* $(,)?} $($rest:tt)*) => {
        $(#[$meta])*
        #[derive(minicbor::Encode, minicbor::Decode)]
        $vis enum $name {$(
            #[n($number)]
            $variant {
                $($(#[n($part_number)] $(#[$part_meta])* $part: $part_form),*)?
                $($(#[n($field_number)] $(#[$field_meta])* $field: $field_form),*)?
            }
        ),*}

        impl $crate::Form for $name {
            type Live = $live;

            fn of(live: &$live) -> Self {
                type Live = $live;
                match live {$(
                    Live::$variant $(($($part),*))? $({$($field),*})? => Self::$variant {
                        $($($part: $crate::Form::of($part)),*)? $($($field: $crate::Form::of($field)),*)?
                    }
                ),*}
            }

            fn into_live(self) -> ::std::result::Result<$live, $crate::Malformed> {
                type Live = $live;
                Ok(match self {$(
                    Self::$variant { $($($part),*)? $($($field),*)? } => Live::$variant
                        $(($($crate::Form::into_live($part)?),*))? $({$($field: $crate::Form::into_live($field)?),*})?
                ),*})
            }
        }
        $crate::forms!($($rest)*);
    };
}

/// Gives `Form` to a type of the standard library or of this crate.
macro_rules! form {
    ([$($generics:tt)*] $form:ty => $live:ty, |$value:ident| $of:expr, |$this:ident| $into_live:expr) => {
        impl<$($generics)*> Form for $form {
            type Live = $live;

            fn of($value: &$live) -> Self {
                $of
            }

            fn into_live(self) -> Result<$live, Malformed> {
                let $this = self;
                $into_live
            }
        }
    };
    ($($plain:ty),*) => {$(form!([] $plain => $plain, |live| *live, |form| Ok(form));)*};
}

form!((), bool, u8, u16, u32, u64, usize, Duration);
form!([] String => String, |live| live.clone(), |form| Ok(form));
form!([F: Form] Box<F> => Box<F::Live>, |live| Box::new(F::of(live)), |form| (*form).into_live().map(Box::new));
form!([T: Form, E: Form] Result<T, E> => Result<T::Live, E::Live>, |live| live.as_ref().map(T::of).map_err(E::of),
    |form| form.map_or_else(|error| error.into_live().map(Err), |value| value.into_live().map(Ok)));
form!([F: Form<Live: Ord>] Set<F> => BTreeSet<F::Live>, |live| Self(live.iter().map(F::of).collect()),
    |form| form.0.into_iter().map(F::into_live).collect());
form!([F: Form] Option<F> => Option<F::Live>, |live| live.as_ref().map(F::of), |form| form.map(F::into_live).transpose());
form!([F: Form] Vec<F> => Vec<F::Live>, |live| live.iter().map(F::of).collect(),
    |form| form.into_iter().map(F::into_live).collect());
form!([F: Form] Range<F> => Range<F::Live>, |live| F::of(&live.start)..F::of(&live.end),
    |form| Ok(form.start.into_live()?..form.end.into_live()?));
form!([A: Form, B: Form] (A, B) => (A::Live, B::Live), |live| (A::of(&live.0), B::of(&live.1)),
    |form| Ok((form.0.into_live()?, form.1.into_live()?)));
form!([F: Form, const N: usize] [F; N] => [F::Live; N], |live| live.each_ref().map(F::of),
    |form| Vec::from(form).into_live()?.try_into().map_err(|_| unreachable!("the lengths are equal")));
form!([K: Form<Live: Ord>, V: Form] Map<K, V> => BTreeMap<K::Live, V::Live>,
    |live| Self(live.iter().map(|(key, value)| (K::of(key), V::of(value))).collect()),
    |form| form.0.into_iter().map(Form::into_live).collect());
form!([F: Form] Shared<F> => Arc<F::Live>, |live| Self(F::of(live)), |form| form.0.into_live().map(Arc::new));
form!([] Wide => i128, |live| Self((live >> 64) as i64, *live as u64),
    |form| Ok(i128::from(form.0) << 64 | i128::from(form.1)));
form!([] Blob => Bytes, |live| Self(live.clone()), |form| Ok(form.0));

/// The form of a `BTreeMap`: its pairs, in order.
#[derive(Encode, Decode)]
#[cbor(transparent)]
pub struct Map<K, V>(#[n(0)] Vec<(K, V)>);

/// The form of a `BTreeSet`: its elements, in order.
#[derive(Encode, Decode)]
#[cbor(transparent)]
pub struct Set<F>(#[n(0)] Vec<F>);

/// The form of an `Arc`, which is encoded as its contents.
#[derive(Encode, Decode)]
#[cbor(transparent)]
pub struct Shared<F>(#[n(0)] F);

/// The form of an `i128`, which CBOR lacks: its high and low halves.
#[derive(Default, Encode, Decode)]
pub struct Wide(#[n(0)] i64, #[n(1)] u64);

/// The form of [`Bytes`]: one byte string, not a list of numbers.
#[derive(Default)]
pub struct Blob(pub Bytes);

impl<C> Encode<C> for Blob {
    fn encode<W: minicbor::encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), minicbor::encode::Error<W::Error>> {
        encoder.bytes(&self.0)?.ok()
    }
}

impl<C> Decode<'_, C> for Blob {
    fn decode(decoder: &mut Decoder, _: &mut C) -> Result<Self, minicbor::decode::Error> {
        Ok(Self(Bytes::copy_from_slice(decoder.bytes()?)))
    }
}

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
        struct NewForm for New { 0 size: u64, 1 kind: NewKindForm, #[cbor(default)] 2 tags: Vec<Blob> }
        enum NewKindForm for NewKind { 0 File { #[cbor(default)] 0 sealed: bool }, 1 Link(0 time: Wide) }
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
