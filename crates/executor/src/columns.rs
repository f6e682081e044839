//! An answer's columns. One that is made on this node shares them with its plan, so that no call copies their names.

use std::ops::Deref;
use std::sync::Arc;

use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use tidemark_sql::{Column, Description};

#[derive(Clone, Debug)]
pub enum Columns {
    Of(Arc<Description>),
    Own(Vec<Column>),
}

impl Columns {
    /// None if the statement returns no rows.
    #[inline]
    pub fn of(description: Arc<Description>) -> Option<Self> {
        description.columns.is_some().then_some(Self::Of(description))
    }
}

impl Deref for Columns {
    type Target = [Column];

    #[inline]
    fn deref(&self) -> &[Column] {
        match self {
            Self::Of(description) => description.columns.as_deref().unwrap_or_default(),
            Self::Own(columns) => columns,
        }
    }
}

impl<C> Encode<C> for Columns {
    fn encode<W: encode::Write>(&self, out: &mut Encoder<W>, context: &mut C) -> Result<(), encode::Error<W::Error>> {
        self[..].encode(out, context)
    }
}

impl<'bytes, C> Decode<'bytes, C> for Columns {
    fn decode(input: &mut Decoder<'bytes>, context: &mut C) -> Result<Self, decode::Error> {
        Vec::decode(input, context).map(Self::Own)
    }
}
