//! The conversions behind `python/jonquil/units.py`.

use jonquil_client::units::{Amount, Unit, UnitError, Units};
use pyo3::prelude::*;
use pyo3::types::PyString;

use crate::conversion::{FromPython, PythonResult, ToPython, build_value_error, convert_argument};

#[pyclass(frozen, module = "jonquil._native")]
pub struct NativeUnits(Units);

/// The symbol or the number of an asset or a market.
pub struct Name(pub String);

impl FromPython for Name {
    fn from_python(object: &Bound<'_, PyAny>) -> PyResult<Self> {
        match object.cast::<PyString>() {
            Ok(text) => Ok(Self(text.to_str()?.into())),
            Err(_) => Ok(Self(u16::from_python(object)?.to_string())),
        }
    }
}

fn parse_decimal(text: &str) -> Result<Amount, UnitError> {
    text.parse::<Amount>()?.require_symbol().cloned()
}

impl FromPython for Amount {
    fn from_python(object: &Bound<'_, PyAny>) -> PyResult<Self> {
        match object.cast::<PyString>() {
            Ok(text) => parse_decimal(text.to_str()?).map_err(build_value_error),
            Err(_) => u64::from_python(object).map(Self::Integer),
        }
    }
}

impl ToPython for Units {
    fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        py.import("jonquil")?.getattr("Units")?.call1((NativeUnits(self.clone()),))
    }
}

impl NativeUnits {
    /// Returns the asset of an amount, or the market of a price or a quantity, with the unit.
    fn find_unit(&self, kind: &str, name: &Bound<'_, PyAny>) -> PyResult<(u16, Unit<'_>)> {
        let (number, unit) = match kind {
            "amount" => self.find_asset(name).map(|asset| (asset, self.0.get_asset_unit(asset))),
            "price" => self.find_market(name).map(|market| (market, self.0.get_price_unit(market))),
            _ => self.find_market(name).map(|market| (market, self.0.get_quantity_unit(market))),
        }?;
        if unit.symbol.is_empty() {
            return Err(build_value_error(format!("the {kind} of {name} has no display unit")));
        }
        Ok((number, unit))
    }
}

#[pymethods]
impl NativeUnits {
    fn find_asset(&self, name: &Bound<'_, PyAny>) -> PyResult<u16> {
        self.0.find_asset(&convert_argument::<Name>("asset", name)?.0).map_err(build_value_error)
    }

    fn find_market(&self, name: &Bound<'_, PyAny>) -> PyResult<u16> {
        self.0.find_market(&convert_argument::<Name>("market", name)?.0).map_err(build_value_error)
    }

    fn parse_value(
        &self,
        kind: &str,
        name: &Bound<'_, PyAny>,
        text: &str,
        has_symbol: bool,
    ) -> PyResult<u64> {
        let (number, unit) = self.find_unit(kind, name)?;
        let text = if has_symbol { text } else { &format!("{text} {}", unit.symbol) };
        let value = parse_decimal(text).and_then(|amount| match kind {
            "amount" => unit.convert_amount(&amount),
            "price" => self.0.convert_price(number, &amount),
            _ => self.0.convert_quantity(number, &amount),
        });
        value.map_err(|error| build_value_error(format!("{kind}: {error}")))
    }

    fn format_value(&self, kind: &str, name: &Bound<'_, PyAny>, value: u128) -> PyResult<String> {
        Ok(self.find_unit(kind, name)?.1.format_number(value))
    }
}
