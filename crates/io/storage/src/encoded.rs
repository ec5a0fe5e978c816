//! A value that never changes, and is copied and encoded for every flush.

use std::ops::Deref;
use std::sync::Arc;

use holdfast_wire::message::encode;
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// It is encoded once, and its clones share that. To postcard it is the bare value.
#[derive(Clone, Debug)]
pub(crate) struct Encoded<T>(Arc<(T, Vec<u8>)>);

impl<T: Serialize> Encoded<T> {
    pub fn new(value: T) -> Encoded<T> {
        let mut bytes = Vec::new();
        encode(&value, &mut bytes);
        Encoded(Arc::new((value, bytes)))
    }
}

impl<T> Deref for Encoded<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.0
    }
}

impl<T> Serialize for Encoded<T> {
    /// A tuple has no length in front.
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (_, bytes) = &*self.0;
        let mut tuple = serializer.serialize_tuple(bytes.len())?;
        bytes.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

impl<'de, T: Serialize + Deserialize<'de>> Deserialize<'de> for Encoded<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Encoded<T>, D::Error> {
        T::deserialize(deserializer).map(Encoded::new)
    }
}

#[cfg(test)]
mod tests {
    use holdfast_wire::message::decode;

    use super::*;

    #[test]
    fn it_is_stored_as_the_bare_value() {
        let value = vec![1u64, 200, u64::MAX];
        let (mut bare, mut stored) = (Vec::new(), Vec::new());
        encode(&(&value, 7u8), &mut bare);
        encode(&(Encoded::new(value.clone()), 7u8), &mut stored);
        assert_eq!(stored, bare);
        let (read, rest) = decode::<Encoded<Vec<u64>>>(&bare).unwrap();
        assert_eq!((&*read, rest), (&value, &[7][..]));
    }
}
