//! A codec whose commit is done by whoever next needs it.
//!
//! Folding a large step into the row and column scales takes about 10 ms. Done at the commit, it
//! held the decision up at every level of the commit tree, and then the caller.

use std::ops::{Deref, DerefMut};
use std::sync::OnceLock;

use parking_lot::Mutex;
use ringsum_codec::Codec;

/// The codec is in just one of the two places.
pub struct DeferredCodec {
    current: OnceLock<Codec>,
    /// With the argument of the [`Codec::commit`] that it is owed.
    owed: Mutex<Option<(Codec, bool)>>,
}

impl DeferredCodec {
    pub fn new(codec: Codec) -> Self {
        Self { current: codec.into(), owed: Mutex::new(None) }
    }

    /// As [`Codec::commit`], for all that anyone can see.
    pub fn commit(&mut self, is_partial: bool) {
        self.force();
        *self.owed.get_mut() = self.current.take().map(|codec| (codec, is_partial));
    }

    pub fn force(&self) -> &Codec {
        self.current.get_or_init(|| {
            let (mut codec, is_partial) = self.owed.lock().take().expect("it is not current");
            codec.commit(is_partial);
            codec
        })
    }
}

impl Deref for DeferredCodec {
    type Target = Codec;

    fn deref(&self) -> &Codec {
        self.force()
    }
}

impl DerefMut for DeferredCodec {
    fn deref_mut(&mut self) -> &mut Codec {
        self.force();
        self.current.get_mut().expect("it has been forced")
    }
}
