//! Type modifiers: the numbers in `numeric(10, 2)`, `varchar(5)` and `timestamptz(3)`.

use crate::{Form, UserType};
use minicbor::{Decode, Encode};

use crate::numeric::Rounding;
use crate::work::{self, Rate};
use crate::{CastContext, Numeric, Result, SqlError, Timestamp, Type, Value, sqlstate};

/// The catalog stores these, so add variants only at the end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
pub enum Modifier {
    #[default]
    #[n(0)]
    None,
    #[n(1)]
    Numeric {
        #[n(0)]
        precision: u16,
        #[n(1)]
        scale: i16,
    },
    /// `varchar(n)` or `character(n)`
    #[n(2)]
    Length(#[n(0)] u32),
    /// `timestamptz(p)`, `timestamp(p)` or `time(p)`
    #[n(3)]
    Fraction(#[n(0)] u8),
    /// The value is of this domain, or is an array of it. Its constraints are for the compiler to apply. From format 12 on.
    #[n(4)]
    Domain(#[n(0)] UserType),
}

impl Modifier {
    /// What its domain is declared as.
    pub fn domain_base(self) -> Option<(Type, Self)> {
        if let Self::Domain(domain) = self
            && let Form::Domain(of, modifier) = domain.form
        {
            Some((of, modifier))
        } else {
            None
        }
    }

    /// The one that is left without any domains.
    pub fn plain(self) -> Self {
        self.domain_base().map_or(self, |(_, base)| base.plain())
    }

    /// The domain of a value of type `of`, and whether the value is an array of that.
    pub fn domain(self, of: Type) -> Option<(UserType, bool)> {
        let Self::Domain(domain) = self else { return None };
        Some((domain, of.is_array() && !self.domain_base().is_some_and(|(base, _)| base.is_array())))
    }

    /// That of the elements of an array which has this one.
    pub fn of_elements(self) -> Self {
        self.domain_base().filter(|(base, _)| base.is_array()).map_or(self, |(_, base)| base.of_elements())
    }

    /// The OID of type `of` with this modifier.
    pub fn oid(self, of: Type) -> u32 {
        self.domain(of).map_or(of.oid(), |(domain, is_array)| if is_array { domain.array_oid() } else { domain.oid })
    }

    /// Fits a value (or each element) that already has the right type. Only an explicit cast truncates text.
    pub fn apply(self, value: Value, context: CastContext) -> Result<Value> {
        work::charge_for(&value, Rate::Copy)?;
        match (self, &value) {
            (Self::None, _) => Ok(value),
            (Self::Domain(_), _) => self.domain_base().map_or(Self::None, |(_, base)| base).apply(value, context),
            (_, Value::Array(elements)) => {
                crate::array::collect(elements.iter().map(|each| self.apply(each.clone(), context)))
            }
            (Self::Numeric { precision, scale }, Value::Numeric(number)) => fit_numeric(number, precision, scale),
            (Self::Length(length), Value::Text(text)) => match shortened(text, length, context, Type::Varchar)? {
                kept if kept.len() == text.len() => Ok(value),
                kept => Ok(kept.into()),
            },
            (Self::Length(length), Value::Padded(text)) => {
                let kept = shortened(text, length, context, Type::Bpchar)?;
                let spaces = length as usize - kept.chars().count();
                crate::value::check_size(kept.len() + spaces)?;
                Ok(Value::Padded([kept, &" ".repeat(spaces)].concat().into()))
            }
            (Self::Fraction(digits), Value::Time(micros)) => {
                let step = 10_i64.pow(6_u32.saturating_sub(digits.into()));
                Ok(Value::Time((micros + step / 2) / step * step))
            }
            (Self::Fraction(digits), Value::Timestamp(timestamp) | Value::WallTime(timestamp))
                if timestamp.is_finite() =>
            {
                let step = 10_i128.pow(6_u32.saturating_sub(digits.into()));
                let micros = i128::from(timestamp.0);
                let rounded = Timestamp::checked((micros + micros.signum() * (step / 2)) / step * step)?;
                Ok(if matches!(value, Value::WallTime(_)) { Value::WallTime(rounded) } else { rounded.into() })
            }
            _ => Ok(value),
        }
    }

    /// For a RowDescription and for the system catalogs; -1 if none.
    pub fn typmod(self) -> i32 {
        match self {
            Self::None => -1,
            Self::Length(length) => length.cast_signed() + 4,
            Self::Numeric { precision, scale } => (i32::from(precision) << 16 | i32::from(scale) & 0x7ff) + 4,
            Self::Fraction(digits) => digits.into(),
            Self::Domain(domain) => domain.typmod(),
        }
    }

    /// The modifier of type `of` that has this [`typmod`](Self::typmod).
    pub fn from_typmod(of: Type, typmod: i32) -> Self {
        match (of.element().unwrap_or(of), typmod) {
            (Type::Varchar | Type::Bpchar, 5..) => Self::Length(typmod.cast_unsigned() - 4),
            (Type::Numeric, 4..) => {
                let scale = ((typmod - 4) & 0x7ff ^ 0x400) - 0x400;
                Self::Numeric { precision: ((typmod - 4) >> 16) as u16, scale: scale as i16 }
            }
            (Type::Timestamptz | Type::Timestamp | Type::Time, 0..=255) => Self::Fraction(typmod as u8),
            _ => Self::None,
        }
    }

    /// The type's name with this modifier, as `format_type` gives it.
    pub fn describe(self, of: Type) -> String {
        let (scalar, brackets) = if let Type::Array(element) = of { (element.into(), "[]") } else { (of, "") };
        match self {
            // Plain `character` would mean `character(1)`.
            Self::None if scalar == Type::Bpchar => format!("bpchar{brackets}"),
            Self::None => of.to_string(),
            Self::Domain(domain) => {
                let is_array = self.domain(of).is_some_and(|(_, is_array)| is_array);
                format!("{}{}", domain.shown, if is_array { "[]" } else { "" })
            }
            Self::Numeric { precision, scale } => format!("numeric({precision},{scale}){brackets}"),
            Self::Length(length) => format!("{scalar}({length}){brackets}"),
            Self::Fraction(digits) => of.to_string().replacen(' ', &format!("({digits}) "), 1),
        }
    }

    pub(crate) fn numeric(numbers: &[i64]) -> Result<Self> {
        let message = match *numbers {
            [] => return Ok(Self::None),
            [precision] => return Self::numeric(&[precision, 0]),
            [precision @ 1..=1000, scale @ -1000..=1000] => {
                return Ok(Self::Numeric { precision: precision as u16, scale: scale as i16 });
            }
            [1..=1000, scale] => format!("NUMERIC scale {scale} must be between -1000 and 1000"),
            [precision, _] => format!("NUMERIC precision {precision} must be between 1 and 1000"),
            _ => "invalid NUMERIC type modifier".to_owned(),
        };
        Err(SqlError::invalid_parameter(message))
    }

    pub(crate) fn length(type_name: &str, numbers: &[i64]) -> Result<Self> {
        match *numbers {
            [] => Ok(Self::None),
            [length @ 1..=10_485_760] => Ok(Self::Length(length as u32)),
            [..=0] => Err(SqlError::invalid_parameter(format!("length for type {type_name} must be at least 1"))),
            [_] => Err(SqlError::invalid_parameter(format!("length for type {type_name} cannot exceed 10485760"))),
            _ => Err(SqlError::invalid_parameter("invalid type modifier")),
        }
    }

    pub(crate) fn fraction(numbers: &[i64]) -> Result<Self> {
        match *numbers {
            [] => Ok(Self::None),
            [digits] if digits >= 0 => Ok(Self::Fraction(digits.min(6) as u8)),
            _ => Err(SqlError::invalid_parameter("invalid type modifier")),
        }
    }
}

/// The first `length` characters.
fn shortened(text: &str, length: u32, context: CastContext, of: Type) -> Result<&str> {
    let end = text.char_indices().nth(length as usize).map_or(text.len(), |(end, _)| end);
    if context == CastContext::Explicit || text[end..].bytes().all(|byte| byte == b' ') {
        return Ok(&text[..end]);
    }
    Err(SqlError::new(sqlstate::STRING_DATA_RIGHT_TRUNCATION, format!("value too long for type {of}({length})")))
}

fn fit_numeric(number: &Numeric, precision: u16, scale: i16) -> Result<Value> {
    let rounded = number.round(scale.into(), Rounding::Nearest)?;
    let whole_digits = i32::from(precision) - i32::from(scale);
    let problem = if rounded.outline().is_infinite() {
        "cannot hold an infinite value".to_owned()
    } else if rounded.outline().abs() == 1.0 && rounded.digits().exponent > whole_digits {
        let bound = if whole_digits == 0 { "1".to_owned() } else { format!("10^{whole_digits}") };
        format!("must round to an absolute value less than {bound}")
    } else {
        return Ok(rounded.into());
    };
    Err(SqlError::new(sqlstate::NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow")
        .with_detail(format!("A field with precision {precision}, scale {scale} {problem}.")))
}
