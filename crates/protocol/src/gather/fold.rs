//! Reduces two arrays to one, element by element.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fold {
    operation: Operation,
    element: Element,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Operation {
    Sum,
    Product,
    Min,
    Max,
    And,
    Or,
    Xor,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Element {
    Float64,
    Float32,
    Int64,
    Uint8,
}

/// Replaces each element of `$total` with what `$result` makes of it and that of `$other`.
macro_rules! combine {
    ($type:ty, $total:ident, $other:ident, |$a:ident, $b:ident| $result:expr) => {
        for (ours, theirs) in $total.as_chunks_mut().0.iter_mut().zip($other.as_chunks().0) {
            let ($a, $b) = (<$type>::from_le_bytes(*ours), <$type>::from_le_bytes(*theirs));
            *ours = $result.to_le_bytes();
        }
    };
}

impl Fold {
    pub fn parse(operation: &str, dtype: &str) -> Result<Self, String> {
        let element = match dtype {
            "float64" => Element::Float64,
            "float32" => Element::Float32,
            "int64" => Element::Int64,
            "uint8" => Element::Uint8,
            _ => return Err(format!("cannot reduce values of {dtype}")),
        };
        let has_bits = matches!(element, Element::Int64 | Element::Uint8);
        let operation = match operation {
            "sum" => Operation::Sum,
            "product" => Operation::Product,
            "min" => Operation::Min,
            "max" => Operation::Max,
            "and" if has_bits => Operation::And,
            "or" if has_bits => Operation::Or,
            "xor" if has_bits => Operation::Xor,
            _ => return Err(format!("cannot reduce values of {dtype} by '{operation}'")),
        };
        Ok(Self { operation, element })
    }

    /// Integers wrap, and a NaN prevails.
    pub(super) fn apply(self, total: &mut [u8], other: &[u8]) {
        macro_rules! of_type {
            ($type:ty, $add:path, $multiply:path, $prevails:expr) => {
                match self.operation {
                    Operation::Sum => combine!($type, total, other, |a, b| $add(a, b)),
                    Operation::Product => combine!($type, total, other, |a, b| $multiply(a, b)),
                    Operation::Min => combine!($type, total, other, |a, b| {
                        if b < a || $prevails(b) { b } else { a }
                    }),
                    Operation::Max => combine!($type, total, other, |a, b| {
                        if b > a || $prevails(b) { b } else { a }
                    }),
                    Operation::And => combine!(u8, total, other, |a, b| a & b),
                    Operation::Or => combine!(u8, total, other, |a, b| a | b),
                    Operation::Xor => combine!(u8, total, other, |a, b| a ^ b),
                }
            };
        }
        use std::ops::{Add, Mul};
        match self.element {
            Element::Float64 => of_type!(f64, f64::add, f64::mul, f64::is_nan),
            Element::Float32 => of_type!(f32, f32::add, f32::mul, f32::is_nan),
            Element::Int64 => of_type!(i64, i64::wrapping_add, i64::wrapping_mul, |_| false),
            Element::Uint8 => of_type!(u8, u8::wrapping_add, u8::wrapping_mul, |_| false),
        }
    }
}
