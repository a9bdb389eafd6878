//! Chooses the function of a call as PostgreSQL does, and evaluates the calls of constants.

use std::cmp::Ordering;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{ScalarValue, internal_err};
use datafusion::error::DataFusionError;
use datafusion::functions::core::expr_fn::{greatest, least};
use datafusion::logical_expr::{
    ColumnarValue, Expr, Operator, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, lit,
};
use pgwire::api::auth::DefaultServerParameterProvider;

use super::expressions::create_case;
use super::{Binder, Scope};
use crate::engine::syntax::CALL_FUNCTION;
use crate::engine::{CATALOG_NAME, SCHEMA_NAME};
use crate::error::Result;
use crate::functions::{
    CATALOG_FUNCTIONS, FUNCTIONS, FloatExtreme, Function, Kernel, MAX_SCALE, NumericType, Operation, PARSED_TEXT_SCALE,
    SqlType, Value, format_signature, refuse,
};

/// A larger constant is computed when the statement runs, where it counts against the memory limit.
const MAX_FOLDED_BYTES: usize = 1024;

/// What to write in place of common functions that are not supported.
const ALTERNATIVES: [(&[&str], &str); 9] = [
    (&["date_part"], "extract(field FROM x)"),
    (&["age"], "a difference of dates or times"),
    (&["array_agg", "json_agg", "jsonb_agg"], "string_agg"),
    (&["jsonb_array_length"], "json_array_length"),
    (&["concat_ws", "format"], "concat or ||"),
    (&["^", "power", "pow"], "multiplication"),
    (&["to_date"], "a cast of text such as '2027-01-07'::date"),
    (&["to_number"], "a cast to numeric"),
    (&["#>", "#>>"], "-> and ->>"),
];

impl Binder<'_> {
    pub(super) fn bind_call(&self, mut arguments: Vec<Expr>, scope: &Scope<'_>) -> Result<Expr> {
        let name = arguments.remove(0);
        let name = name.as_literal().and_then(|name| name.try_as_str()?).unwrap_or_default();
        let mut arguments = self.bind_all(arguments, scope)?;
        let types = arguments.iter().map(|argument| scope.get_type(argument)).collect::<Result<Vec<_>>>()?;
        let create_text = |text: &str| lit(ScalarValue::Utf8View(Some(text.to_owned())));
        let start_time = Some(self.start_time.and_utc().timestamp_micros());
        let now = || lit(ScalarValue::TimestampMicrosecond(start_time, Some("UTC".into())));
        let is_text = |sql_type: &Option<SqlType>| matches!(sql_type, None | Some(SqlType::Text));
        match (name, &types[..]) {
            ("now" | "current_timestamp", []) => Ok(now()),
            ("current_date", []) => self.cast(now(), SqlType::Date, scope),
            ("mod", _) => self.call_overload("%", arguments, scope),
            ("ceiling", _) => self.call_overload("ceil", arguments, scope),
            ("char_length", _) => self.call_overload("length", arguments, scope),
            ("current_database", []) => Ok(create_text(CATALOG_NAME)),
            ("current_schema", []) => Ok(create_text(SCHEMA_NAME)),
            ("version", []) => {
                let server_version = DefaultServerParameterProvider::default().server_version;
                Ok(create_text(&format!("PostgreSQL {server_version} (slotdb-sql {})", env!("CARGO_PKG_VERSION"))))
            }
            ("coalesce", [_, ..]) => self.bind_coalesce(arguments, scope),
            ("nullif", [_, _]) => self.bind_nullif(arguments, scope),
            ("greatest" | "least", [_, ..]) => self.bind_extreme(name, arguments, scope),
            // It writes a boolean as t or f.
            ("concat", [_, ..]) if !types.contains(&Some(SqlType::Boolean)) && types.len() <= 100 => {
                arguments.into_iter().try_fold(create_text(""), |text, argument| {
                    let part = self.bind_coalesce(vec![self.cast(argument, SqlType::Text, scope)?, lit("")], scope)?;
                    self.call_overload("||", vec![text, part], scope)
                })
            }
            ("||", [_, _]) if types.iter().any(is_text) && !types.contains(&Some(SqlType::Bytea)) => {
                let texts = arguments.into_iter().map(|argument| self.cast(argument, SqlType::Text, scope));
                self.call_overload(name, texts.collect::<Result<_>>()?, scope)
            }
            // With text, it takes a pattern.
            ("substring", [_, rest @ ..]) if rest.iter().all(Option::is_some) => {
                self.call_overload("substr", arguments, scope)
            }
            (_, [_]) if name.starts_with("::") => {
                let target =
                    FUNCTIONS.iter().find(|function| function.name == name).expect("the syntax has checked it");
                self.cast(arguments.remove(0), target.result, scope)
            }
            _ => self.call_overload(name, arguments, scope),
        }
    }

    fn bind_extreme(&self, name: &str, arguments: Vec<Expr>, scope: &Scope<'_>) -> Result<Expr> {
        let arguments = self.unify(arguments, name, scope)?;
        self.check_key(arguments[0].clone(), scope)?;
        if scope.get_type(&arguments[0])? == Some(SqlType::Float) {
            let ordering = if name == "least" { Ordering::Less } else { Ordering::Greater };
            return Ok(ScalarUDF::from(FloatExtreme::new(ordering)).call(arguments));
        }
        let operands = arguments.into_iter().map(|operand| self.count_text(operand, scope)).collect::<Result<_>>()?;
        Ok(if name == "least" { least(operands) } else { greatest(operands) })
    }

    fn bind_coalesce(&self, arguments: Vec<Expr>, scope: &Scope<'_>) -> Result<Expr> {
        let arguments = self.unify(arguments, "coalesce", scope)?;
        let tests =
            arguments[..arguments.len() - 1].iter().map(|operand| Ok(self.copy_operand(operand)?.is_not_null()));
        Ok(create_case(tests.collect::<Result<_>>()?, arguments))
    }

    fn bind_nullif(&self, mut arguments: Vec<Expr>, scope: &Scope<'_>) -> Result<Expr> {
        let (other, value) = (arguments.remove(1), arguments.remove(0));
        // The result has the type that `=` gives its first operand. Integers and times have operators of mixed types.
        let value = match (scope.get_type(&value)?, scope.get_type(&other)?) {
            (None, other_type) => self.cast(value, other_type.unwrap_or(SqlType::Text), scope)?,
            (Some(source), Some(target @ (SqlType::Numeric | SqlType::Float))) if source.converts_to(target) => {
                self.cast(value, target, scope)?
            }
            _ => value,
        };
        let test = self.compare(self.copy_operand(&value)?, Operator::Eq, other, scope)?;
        Ok(create_case(vec![test], vec![lit(ScalarValue::try_from(scope.get_arrow_type(&value)?)?), value]))
    }

    fn call_overload(&self, name: &str, arguments: Vec<Expr>, scope: &Scope<'_>) -> Result<Expr> {
        let overloads =
            Vec::from_iter(FUNCTIONS.iter().chain(CATALOG_FUNCTIONS).filter(|function| function.name == name));
        let signatures = Vec::from_iter(overloads.iter().map(|function| function.parameters));
        let (index, arguments) = self.choose_overload(name, &signatures, arguments, scope)?;
        self.call_function(overloads[index], arguments, scope)
    }

    /// Returns the index of the chosen signature, and `arguments` converted to its types.
    pub(super) fn choose_overload(
        &self,
        name: &str,
        signatures: &[&[SqlType]],
        arguments: Vec<Expr>,
        scope: &Scope<'_>,
    ) -> Result<(usize, Vec<Expr>)> {
        let mut types = arguments.iter().map(|argument| scope.get_type(argument)).collect::<Result<Vec<_>>>()?;
        if let ("+" | "-" | "*" | "/" | "%", [None, Some(known)] | [Some(known), None]) = (name, &types[..])
            && signatures.contains(&&[*known; 2][..])
        {
            types = vec![Some(*known); 2];
        }
        // PostgreSQL has more overloads than the allowlist, so a literal must not be what decides among them.
        let compute_score = |parameters: &[SqlType]| {
            let pairs = || types.iter().zip(parameters).filter_map(|(source, target)| Some(((*source)?, *target)));
            let text_count = types.iter().zip(parameters).filter(|pair| *pair == (&None, &SqlType::Text)).count();
            (parameters.len() == types.len() && pairs().all(|(source, target)| source.converts_to(target))).then(|| {
                let exact_count = pairs().filter(|(source, target)| source == target).count();
                let preferred_count =
                    pairs().filter(|(source, target)| source != target && target.is_preferred()).count();
                (exact_count, preferred_count, text_count)
            })
        };
        let scores = Vec::from_iter(signatures.iter().map(|parameters| compute_score(parameters)));
        let best_score = scores.iter().flatten().max();
        let mut indexes =
            (0..scores.len()).filter(|index| best_score.is_some() && scores[*index].as_ref() == best_score);
        let (Some(index), None) = (indexes.next(), indexes.next()) else {
            let call =
                format_signature(name, types.iter().map(|sql_type| sql_type.map_or("unknown", SqlType::get_name)));
            let hint = match ALTERNATIVES.iter().find(|(names, _)| names.contains(&name)) {
                Some((_, alternative)) => format!("use {alternative}"),
                None if signatures.is_empty() => "`slotdb-sql functions` lists what is".to_owned(),
                None => {
                    let signatures =
                        Vec::from_iter(signatures.iter().map(|parameters| format_signature("", *parameters)));
                    format!("cast the arguments to {}", signatures.join(" or "))
                }
            };
            return refuse(format!("{call} is not supported; {hint}"));
        };
        let arguments = arguments.into_iter().zip(signatures[index]);
        Ok((index, arguments.map(|(argument, target)| self.cast(argument, *target, scope)).collect::<Result<_>>()?))
    }

    pub(super) fn call_function(
        &self,
        function: &'static Function,
        arguments: Vec<Expr>,
        scope: &Scope<'_>,
    ) -> Result<Expr> {
        let uses_timestamptz =
            function.parameters.iter().chain([&function.result]).any(|other| *other == SqlType::Timestamptz);
        if uses_timestamptz && !matches!(function.name, "timezone" | "to_timestamp") {
            self.require_utc(&format!("{} with a timestamptz", function.name))?;
        }
        let return_type = match function.result {
            SqlType::Numeric => infer_numeric_type(function, &arguments, scope)?.to_arrow(),
            result => result.to_arrow(),
        };
        let (mut operands, mut inputs) = (Vec::new(), Vec::new());
        for argument in arguments {
            if let Expr::ScalarFunction(call) = &argument
                && let Some(kernel) = call.func.inner().downcast_ref::<Kernel>()
                && matches!(kernel.operation, Operation::Call(inner, _) if inner.result == SqlType::Numeric)
            {
                operands.push(kernel.operation.clone());
                inputs.extend(call.args.iter().cloned());
            } else {
                operands.push(Operation::Argument);
                inputs.push(argument);
            }
        }
        self.call_kernel(Operation::Call(function, operands), inputs, return_type)
    }

    pub(super) fn call_kernel(
        &self,
        operation: Operation,
        arguments: Vec<Expr>,
        return_type: DataType,
    ) -> Result<Expr> {
        let is_small_literal =
            |argument: &Expr| argument.as_literal().is_some_and(|value| value.size() <= MAX_FOLDED_BYTES);
        let literals = arguments.iter().filter_map(Expr::as_literal).map(ScalarValue::to_array);
        let literals = arguments.iter().all(is_small_literal).then(|| literals.collect::<Result<Vec<_>, _>>());
        let is_padding = matches!(operation, Operation::Call(Function { name: "repeat" | "lpad" | "rpad", .. }, _));
        let kernel = Kernel::new(operation, return_type, self.state.runtime_env().memory_pool.clone());
        if let Some(literals) = literals.transpose()?.filter(|_| !is_padding)
            && let Some(value) = kernel.evaluate_constant(&literals)?.filter(|value| value.size() <= MAX_FOLDED_BYTES)
        {
            return Ok(lit(value));
        }
        Ok(ScalarUDF::from(kernel).call(arguments))
    }
}

/// The scale of a result, or an upper bound for it.
fn infer_numeric_type(function: &Function, arguments: &[Expr], scope: &Scope<'_>) -> Result<NumericType> {
    let types = arguments.iter().map(|argument| Ok(NumericType::from_arrow(&scope.get_arrow_type(argument)?)));
    let types = types.collect::<Result<Vec<_>>>()?;
    let (scales, is_fixed) = (types.iter().map(|operand| operand.scale), types.iter().all(|operand| operand.is_fixed));
    let read_literal = |index: usize| arguments[index].as_literal().map(ScalarValue::to_array).transpose();
    Ok(match (function.name, function.parameters) {
        ("+" | "-" | "%" | "abs", _) => NumericType { scale: scales.max().unwrap_or(0), is_fixed },
        ("*", _) => NumericType { scale: scales.sum(), is_fixed },
        ("/", _) | ("::numeric", [SqlType::Float]) => NumericType::variable(MAX_SCALE),
        ("::numeric", [SqlType::Text]) => NumericType::variable(PARSED_TEXT_SCALE),
        ("round" | "trunc" | "::numeric", [_, .., SqlType::Integer]) => match read_literal(arguments.len() - 1)? {
            Some(scale) if let Value::Integer(scale) = Value::read(&scale, 0)? => {
                NumericType::fixed(scale.clamp(0, MAX_SCALE.into()) as i8)
            }
            _ => NumericType::variable(MAX_SCALE),
        },
        ("extract", [_, SqlType::Date]) => NumericType::fixed(0),
        ("extract", _) => match arguments[0].as_literal().and_then(|field| field.try_as_str()?) {
            Some("epoch" | "second") => NumericType::fixed(6),
            _ => NumericType::fixed(0),
        },
        _ => NumericType::fixed(0),
    })
}

/// A call whose function is not chosen yet. The first of `arguments` is its name.
pub fn create_unbound_call(arguments: Vec<Expr>) -> Expr {
    ScalarUDF::from(UnboundCall(Signature::variadic_any(Volatility::Immutable))).call(arguments)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct UnboundCall(Signature);

impl ScalarUDFImpl for UnboundCall {
    fn name(&self) -> &str {
        CALL_FUNCTION
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _types: &[DataType]) -> Result<DataType, DataFusionError> {
        internal_err!("the type of a call depends on its name")
    }

    fn invoke_with_args(&self, _call: ScalarFunctionArgs) -> Result<ColumnarValue, DataFusionError> {
        internal_err!("a call was not bound")
    }
}
