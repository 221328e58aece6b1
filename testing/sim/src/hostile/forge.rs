//! Makes up a value of any type on the wire, by playing the part of its decoder.
//!
//! So a new field or variant is attacked as soon as it exists. Most numbers and lengths are ordinary, or few
//! messages would get past the first check. The rest lie at the edges of their types and of our limits.

use serde::Deserialize;
use serde::de::value::Error;
use serde::de::{self, DeserializeOwned, DeserializeSeed, IntoDeserializer, Visitor};
use sixfold_fs::InodeState;
use sixfold_fs::ops::{Output, Request};
use sixfold_log::StateMachine;
use sixfold_protocol::metadata::Metadata;
use sixfold_protocol::{ClientId, InodeId, STRIPE, wire};

/// Gives a number below its argument. The simulator draws it from a seed, and a fuzzer from its input.
pub type Choose<'a> = &'a mut dyn FnMut(usize) -> usize;

/// One value in so many is extreme.
const EXTREME_ODDS: usize = 10;
const EXTREME_LENGTHS: &[usize] = &[0, 255, 256, 511, 512, 513, 514, 4096, 65_527, 70_000, 1 << 20];
const EXTREME_COUNTS: &[usize] = &[3, 16, 17, 512, 513, 4096];
/// The most elements in all the lists of one value.
const ELEMENTS_MAX: usize = 5000;

/// Where made-up values come from.
pub struct Forge<'a> {
    choose: Choose<'a>,
    inodes: &'a [InodeId],
    client: ClientId,
    elements_left: usize,
    /// Within a range, the last number, which the next is usually a little above.
    rising: Option<u64>,
    /// What lengths of bytes are usually a multiple of.
    unit: usize,
    /// The variant of the next enum, if that is settled.
    variant: Option<u32>,
    /// The next bytes, if they are an encoding of the state machine's.
    payload: Option<Vec<u8>>,
}

impl<'a> Forge<'a> {
    /// Its values name no inodes but these, and mostly this client.
    pub fn new(choose: Choose<'a>, inodes: &'a [InodeId], client: ClientId) -> Self {
        Self { choose, inodes, client, elements_left: 0, rising: None, unit: 1, variant: None, payload: None }
    }

    /// Any value of a type.
    pub fn any<T: DeserializeOwned>(&mut self) -> T {
        loop {
            (self.elements_left, self.rising, self.unit) = (ELEMENTS_MAX, None, 1);
            // A few values have no meaning, such as a duration whose nanoseconds overflow its seconds.
            if let Ok(value) = T::deserialize(&mut *self) {
                return value;
            }
        }
    }

    /// Any value of the same variant as `model`, which must be of an enum.
    pub fn like<T: DeserializeOwned + wire::Encoded>(&mut self, model: &T) -> T {
        // An enum is encoded as a pair that begins with the variant's number. The forms number variants in order.
        self.variant = Some(wire::encode(model)[1].into());
        self.any()
    }

    /// A number below `end`.
    pub fn below(&mut self, end: usize) -> usize {
        (self.choose)(end)
    }

    /// Whether something with these odds happens. It does not once a fuzzer's input has run out.
    pub fn one_in(&mut self, odds: usize) -> bool {
        self.below(odds) == odds - 1
    }

    /// One of `options`, which must not be empty.
    pub fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        options[self.below(options.len())]
    }

    /// A number next to a power of two that a type or a limit ends at.
    pub fn extreme(&mut self) -> u64 {
        let power = 1u64.checked_shl(self.pick(&[64, 64, 63, 52, 51, 32, 31, 24, 20, 16])).unwrap_or(0);
        power.wrapping_add_signed(self.pick(&[-1, -1, -2, 0, 1]))
    }

    fn number(&mut self) -> u64 {
        let ordinary = self.rising.unwrap_or(0).saturating_add(self.pick(&[0, 1, 2, 3, 4, 4096]));
        let number = if self.one_in(EXTREME_ODDS) { self.extreme() } else { ordinary };
        self.rising = self.rising.map(|_| number);
        number
    }

    /// The ordinary ones begin like the key of an item.
    fn bytes(&mut self) -> Vec<u8> {
        let length = if self.one_in(EXTREME_ODDS) {
            self.pick(EXTREME_LENGTHS)
        } else {
            (1 + self.below(4)) * self.unit
        };
        vec![self.pick(&[1, 2, 3, 4, 5, b'a', 0, u8::MAX]); length]
    }

    fn parts(&mut self, left: usize) -> Parts<'_, 'a> {
        Parts { forge: self, left }
    }

    fn list(&mut self) -> Parts<'_, 'a> {
        let is_extreme = self.unit == 1 && self.one_in(2 * EXTREME_ODDS);
        let count = self.pick(if is_extreme { EXTREME_COUNTS } else { &[0, 1, 1, 2] });
        let count = count.min(self.elements_left);
        self.elements_left -= count;
        self.parts(count)
    }
}

macro_rules! numbers {
    ($($method:ident $visit:ident)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.number() as _)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Forge<'_> {
    type Error = Error;

    numbers!(deserialize_u8 visit_u8 deserialize_u16 visit_u16 deserialize_u32 visit_u32 deserialize_u64 visit_u64);
    numbers!(deserialize_i32 visit_i32 deserialize_i64 visit_i64);
    serde::forward_to_deserialize_any!(i8 i16 u128 f32 f64 char str bytes identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        unimplemented!("teach the forge to make {}", &visitor as &dyn de::Expected)
    }

    fn deserialize_i128<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_i128(self.pick(&[0, 1, -1, 1 << 60, i128::MIN, i128::MAX]))
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.one_in(2))
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_string("x".repeat(self.bytes().len()))
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if let Some(payload) = self.payload.take() {
            return visitor.visit_byte_buf(payload);
        }
        // Thousands of large values in one list would only take time.
        let mut bytes = self.bytes();
        bytes.truncate(if self.elements_left < ELEMENTS_MAX - 100 { 300 } else { usize::MAX });
        visitor.visit_byte_buf(bytes)
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.one_in(2) { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        match name {
            "InodeId" => visitor.visit_newtype_struct(self.pick(self.inodes).0.into_deserializer()),
            "ClientId" if !self.one_in(EXTREME_ODDS) => {
                visitor.visit_newtype_struct(self.client.0.into_deserializer())
            }
            "Runs" => {
                self.unit = STRIPE;
                let runs = visitor.visit_newtype_struct(&mut *self);
                self.unit = 1;
                runs
            }
            _ => visitor.visit_newtype_struct(self),
        }
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.list())
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.list())
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts(count))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts(count))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        // Random bytes would hardly ever decode, so most opaque parts are made up as the state machine's types.
        if name == "Metadata" && !self.one_in(EXTREME_ODDS) {
            let state = InodeState::deserialize(&mut *self)?;
            let metadata = Metadata { low_water_mark: u64::deserialize(&mut *self)?, ..state.encode() };
            let metadata = serde_json::to_value(metadata).expect("metadata has no large numbers");
            return de::Deserializer::deserialize_struct(metadata, name, fields, visitor)
                .map_err(de::Error::custom);
        }
        if name == "Forward" && !self.one_in(EXTREME_ODDS) {
            self.payload = Some(Request::deserialize(&mut *self)?.encode().into());
        }
        self.rising = (name == "Range").then_some(0);
        let value = visitor.visit_seq(self.parts(fields.len()));
        self.rising = None;
        value
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_enum(self.parts(variants.len()))
    }
}

/// The fields of a value, the elements of a list, or the variants to choose from.
struct Parts<'f, 'a> {
    forge: &'f mut Forge<'a>,
    left: usize,
}

impl<'de> de::SeqAccess<'de> for Parts<'_, '_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.forge).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Parts<'_, '_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.forge)
    }
}

impl<'de> de::EnumAccess<'de> for Parts<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        let index = self.forge.variant.take().unwrap_or_else(|| self.forge.below(self.left) as u32);
        Ok((seed.deserialize(IntoDeserializer::<Error>::into_deserializer(index))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Parts<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.forge)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.forge.parts(count))
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        if fields.contains(&"result") && !self.forge.one_in(EXTREME_ODDS) {
            let answer = sixfold_fs::Result::<Output>::deserialize(&mut *self.forge)?;
            self.forge.payload = Some(InodeState::encode_answer(&answer).into());
        }
        visitor.visit_seq(self.forge.parts(fields.len()))
    }
}
